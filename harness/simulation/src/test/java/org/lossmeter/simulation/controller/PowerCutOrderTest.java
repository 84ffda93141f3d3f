package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.control.BoundStep;
import org.lossmeter.settings.Action;

class PowerCutOrderTest {
  /** Any earlier part would let replicas confirm, delay a survivor, or complete a running fsync. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      postgresql | replication.ack_point=fsync   | databases              | 1 2 3
      postgresql | replication.mode=async        | databases              | 1 2 3
      postgresql | replication.ack_point=receive | database-1, database-2 | 1 2
      postgresql | replication.ack_point=fsync   | database-1, database-2 | 1 2
      postgresql | replication.ack_point=receive | database-2             | 2
      postgresql | replication.ack_point=receive | database-1             | 1
      redis      | replication.ack_point=receive | replicas               | 2 3
      """)
  void firstPartCutsAllTargetsAndNoPartTouchesALinkBetweenSurvivors(
      String type, String setting, String targets, String expectedNumbers) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=" + type,
            setting,
            "fault.steps=[{name: fault, action: power-cut, targets: [" + targets + "]}]");
    List<String> expectedTargets =
        List.of(expectedNumbers.replaceAll("\\d", "database-$0").split(" ", -1));

    trial.runToRecording();

    BoundStep firstPart = trial.agent.steps.get(0);
    assertThat(firstPart.removesPower()).isTrue();
    assertThat(firstPart.targets()).containsExactlyInAnyOrderElementsOf(expectedTargets);
    assertThat(trial.agent.steps)
        .anyMatch(part -> part.step().action() == Action.POWER_CUT)
        .noneMatch(part -> part.step().action() == Action.DISK_STALL)
        .allMatch(part -> expectedTargets.containsAll(part.targets()));
  }
}
