package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulation detects each {@link TrialMutation}. */
@Tag("extended")
class TrialMutationTest {
  private static final int MAX_SEED_COUNT = 5_000;

  @ParameterizedTest
  @CsvSource({
    "ACCEPT_IDLE_PRIMARY, ONE_ROUND, ZERO_LOSS_NEEDS_LOAD",
    "READ_BEFORE_REACTION, ONE_ROUND, LOSS_IS_WITHIN_BOUNDS",
    "ACCEPT_RECOVERY_AS_FAILOVER, ONE_ROUND, ZERO_LOSS_NEEDS_FAILOVER",
    "LIFT_EFFECTS_AFTER_LAST_STEP, ONE_ROUND, EFFECT_LASTS_UNTIL_REACTION",
    "IGNORE_FAILBACK, NON_LINEAR_HISTORY, ZERO_LOSS_HOLDS_ON_EVERY_PRIMARY",
    "TAKE_CURSOR_LATE, SEVERAL_ROUNDS, LOST_WRITE_WAS_MISSING"
  })
  void detectsMutation(
      TrialMutation mutation, ScenarioFamily family, TrialInvariant expectedViolation) {
    long failingSeed =
        LongStream.range(0, MAX_SEED_COUNT)
            .filter(
                seed ->
                    String.valueOf(
                            catchThrowable(
                                () ->
                                    TrialSimulation.runSeed(seed, family::drawScenario, mutation)))
                        .contains(expectedViolation.name()))
            .findFirst()
            .orElseThrow(() -> new AssertionError("no seed violates " + expectedViolation));

    System.out.println(mutation + ": seed " + failingSeed + " violates " + expectedViolation);
    assertThat(
            catchThrowable(
                () ->
                    TrialSimulation.runSeed(failingSeed, family::drawScenario, TrialMutation.NONE)))
        .isNull();
  }
}
