package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.StepObservation;

/** A hook at 10 s is expected to make a replica lag before the fault at 12 s. */
class ExpectedLagTest {
  @ParameterizedTest
  @CsvSource({
    "database-2, 11000, 1",
    "primary, 11000, 1",
    "database-3, 11000, 0",
    "database-2, 9000, 0",
    "primary, 9000, 0"
  })
  void countsOnlyLagThatBeganAfterTheHook(String target, long lagStartMillis, long expectedCount) {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps="
                + List.of(
                    "{action: external, hook: lag, expect: lag, target: " + target + "}",
                    "{action: wait, duration: 2s}",
                    "{name: fault, action: signal, signal: kill, target: primary}"));
    // A node's position is the start of its term.
    trial.runAt(lagStartMillis, () -> trial.cluster.setReplica("database-2", 0, "database-1"));
    trial.electAt(18_000, "database-3", 2);

    StepObservation hook = trial.runRound().steps().get(0);

    assertThat(hook.countEffects(hook.targets().get(0))).isEqualTo(expectedCount);
  }
}
