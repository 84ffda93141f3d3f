package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.Invalidity;

/** database-2 is promoted at 13 s and silent from 15 s. database-1 is never demoted. */
class UnreachableSuccessorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void formerPrimaryIsNotReadAfterTheLossOfItsSuccessorsMachine(int roundCount) {
    FakeTrial trial = createTrial(roundCount);
    trial.runAt(15_000, () -> trial.agent.reachable = false);

    assertThat(trial.runToInvalidity().cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(trial.readNodes).doesNotContain("database-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readWaitsForASuccessorWhoseMachineReturns(int roundCount) {
    FakeTrial trial = createTrial(roundCount);
    trial.runAt(15_000, () -> trial.agent.reachable = false);
    trial.runAt(40_000, () -> trial.agent.reachable = true);
    trial.electAt(40_000, "database-2", 2);

    assertThat(trial.runRound().read().node()).isEqualTo("database-2");
    assertThat(trial.readNodes).doesNotContain("database-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void formerPrimaryIsReadAfterItsSuccessorsCrash(int roundCount) {
    FakeTrial trial = createTrial(roundCount);
    trial.runAt(15_000, () -> trial.agent.exitedProcesses.add("database-2"));

    assertThat(trial.runRound().read().node()).isEqualTo("database-1");
  }

  private static FakeTrial createTrial(int roundCount) {
    FakeTrial trial =
        FakeTrial.ofRounds(
            roundCount,
            "fault.steps=[{name: fault, action: link-stall, target: primary, peers: peers, duration: 4s}]");
    trial.runAt(13_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.runAt(15_000, () -> trial.cluster.removeNode("database-2"));
    return trial;
  }
}
