package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.simulation.kernel.Simulator;

/** A cut of several machines follows the ack that triggers it by over 200 ms. */
class SyncHoldTest {
  private static final String STALL_NAME = "disk-stall";

  @Test
  void presetHoldsTheDelayedSyncsFromTheAckUntilTheCut() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=postgresql", "fault.type=cluster-power-cut", "fault.varied=false");
    FakeAgent replicaAgent = trial.moveToOwnAgent("database-2");
    replicaAgent.clockReplyDelayMillis = 40;
    trial.electAt(16_000, "database-3", 2);

    StepObservation cut =
        trial.runRound().steps().stream()
            .filter(step -> step.name().equals("fault"))
            .findFirst()
            .orElseThrow();

    long cutMillis = replicaAgent.cutNanos / Simulator.MILLISECOND;
    assertThat(cut.status()).isEqualTo(StepObservation.Status.APPLIED);
    assertThat(listStalls(replicaAgent))
        .singleElement()
        .extracting(BoundStep::targets)
        .isEqualTo(List.of("database-2", "database-3"));
    // The lead includes the sampling of the clocks.
    assertThat(cutMillis - replicaAgent.appliedMillis.get(STALL_NAME)).isEqualTo(9 * 40 + 200);
    assertThat(replicaAgent.revertedMillis.get(STALL_NAME)).isGreaterThanOrEqualTo(cutMillis);
  }

  @Test
  void holdEndsWithTheCutWhileTheDelayLasts() {
    FakeTrial trial = createTrial("target: replicas", "target: databases, trigger: ack");
    FakeAgent replicaAgent = trial.moveToOwnAgent("database-2");

    trial.runToRecording();

    assertThat(replicaAgent.revertedMillis.get(STALL_NAME))
        .isEqualTo(replicaAgent.cutNanos / Simulator.MILLISECOND)
        .isLessThan(replicaAgent.revertedMillis.get("slow-disks"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      target: replicas                | target: databases, trigger: ack             | true  | 1
      target: databases               | target: databases, trigger: ack             | true  | 1
      target: replicas                | target: databases, trigger: ack             | false | 0
      target: replicas                | target: databases                           | true  | 0
      target: replicas                | targets: [primary, database-2], trigger: ack | true  | 0
      target: primary                 | target: databases, trigger: ack             | true  | 0
      target: replica-1               | target: databases, trigger: ack             | true  | 0
      target: replicas, duration: 1s  | target: databases, trigger: ack             | true  | 0
      """)
  void holdsOnlyIfNoNodeCanCatchUp(
      String delayFields, String cutFields, boolean severalMachines, int expectedStallCount) {
    FakeTrial trial = createTrial(delayFields, cutFields);
    FakeAgent replicaAgent = severalMachines ? trial.moveToOwnAgent("database-2") : trial.agent;

    trial.runToRecording();

    assertThat(replicaAgent.steps).anyMatch(BoundStep::removesPower);
    assertThat(listStalls(replicaAgent)).hasSize(expectedStallCount);
    assertThat(listStalls(trial.agent)).hasSize(expectedStallCount);
  }

  private static FakeTrial createTrial(String delayFields, String cutFields) {
    return new FakeTrial(
        "database.type=postgresql",
        "fault.steps="
            + List.of(
                "{name: slow-disks, action: disk-delay, delay: 50ms, " + delayFields + "}",
                "{action: wait, duration: 2s}",
                "{name: fault, action: power-cut, " + cutFields + "}",
                "{action: wait, duration: 1s}"));
  }

  private static List<BoundStep> listStalls(FakeAgent agent) {
    return agent.steps.stream().filter(part -> part.step().action() == Action.DISK_STALL).toList();
  }
}
