package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApplyLagTest {
  @Test
  void stallLastsUntilTheElectionAlthoughTheStepsAreSlow() {
    FakeTrial trial = new FakeTrial("fault.type=apply-lag");
    trial.agent.stepReplyDelayMillis = 3_000;
    List<String> stalledAtElection = new ArrayList<>();
    trial.agent.killListener =
        () ->
            trial.runAt(
                trial.simulator.getNowMillis() + 3_000,
                () -> {
                  stalledAtElection.addAll(trial.cluster.stalledNodes);
                  trial.cluster.electPrimary("database-2", 2);
                });

    trial.runToRecording();

    assertThat(stalledAtElection).containsExactly("database-2");
    assertThat(trial.cluster.stalledNodes).isEmpty();
  }
}
