package org.lossmeter.simulation.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs {@code -Dledger.seeds} seeds from {@code -Dledger.firstSeed} on. */
@Tag("extended")
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("ledger.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("ledger.seeds", 400);

  @Test
  void satisfiesEveryInvariant() {
    List<Simulation.Result> results =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(Simulation::runSeed)
            .toList();

    long sealedCount = results.stream().filter(Simulation.Result::sealed).count();
    System.out.printf(
        "%d seeds: %d sealed, %d lost the majority, %d events, %d committed entries%n",
        SEED_COUNT,
        sealedCount,
        SEED_COUNT - sealedCount,
        results.stream().mapToLong(Simulation.Result::eventCount).sum(),
        results.stream().mapToLong(Simulation.Result::committedCount).sum());
    assertThat(sealedCount).isGreaterThanOrEqualTo(SEED_COUNT / 2);
  }

  @Test
  void repeatsTheSameMessagesForTheSameSeed() {
    for (long seed = 0; seed < 5; seed++) {
      Simulation.Result expected = Simulation.runSeed(seed);

      assertThat(Simulation.runSeed(seed)).isEqualTo(expected);
      assertThat(Simulation.runSeed(seed + 1)).isNotEqualTo(expected);
    }
  }
}
