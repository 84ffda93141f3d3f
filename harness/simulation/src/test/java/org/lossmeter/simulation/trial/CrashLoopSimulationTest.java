package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.TrialResult;
import org.lossmeter.simulation.kernel.Seeds;

/** Runs {@code -DcrashLoop.seeds} trials whose primary may serve clients between two polls. */
@Tag("extended")
class CrashLoopSimulationTest {
  private static final int MAX_SEED_COUNT = 2_000;

  @Test
  void satisfiesEveryInvariant() {
    assertThat(
            Seeds.readProperties("crashLoop", 0, 300)
                .runAll(seed -> runSeed(seed, TrialMutation.NONE).reasons()))
        .anyMatch(reasons -> reasons.contains(Reason.UNREAD_PRIMARY));
  }

  @Test
  void boundsMissAHiddenPrimaryWithoutAckOrigins() {
    OptionalLong failingSeed =
        LongStream.range(0, MAX_SEED_COUNT)
            .filter(
                seed ->
                    String.valueOf(
                            catchThrowable(() -> runSeed(seed, TrialMutation.IGNORE_ACK_ORIGINS)))
                        .contains(TrialInvariant.TRUE_LOSS_IS_WITHIN_BOUNDS.name()))
            .findFirst();

    assertThat(failingSeed).isPresent();
    assertThat(runSeed(failingSeed.getAsLong(), TrialMutation.NONE).reasons())
        .contains(Reason.UNREAD_PRIMARY);
  }

  private static TrialResult runSeed(long seed, TrialMutation mutation) {
    return TrialSimulation.runSeed(
            seed, simulator -> new ScenarioGenerator(simulator).drawCrashLoop(), mutation)
        .result();
  }
}
