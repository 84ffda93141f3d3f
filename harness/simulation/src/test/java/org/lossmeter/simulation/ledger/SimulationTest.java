package org.lossmeter.simulation.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.simulation.kernel.Seeds;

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
  void satisfiesEveryInvariantWhileNodesAreReplaced() {
    List<Simulation.Result> sealed =
        new Seeds(FIRST_SEED, SEED_COUNT)
            .runAll(Simulation::runSeedWithReplacements).stream()
                .filter(Simulation.Result::sealed)
                .toList();
    long replacementCount = sealed.stream().mapToLong(Simulation.Result::replacementCount).sum();
    System.out.printf(
        "%d seeds: %d sealed, after %d replacements%n",
        SEED_COUNT, sealed.size(), replacementCount);

    assertThat((long) sealed.size()).isGreaterThanOrEqualTo(SEED_COUNT / 2);
    assertThat(replacementCount).isGreaterThanOrEqualTo(SEED_COUNT);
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
