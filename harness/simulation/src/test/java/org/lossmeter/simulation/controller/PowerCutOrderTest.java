package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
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

  /** The primary stays without power or links, which is no failure of the failover tool. */
  @ParameterizedTest
  @ValueSource(strings = {"signal", "link-stall", "fault"})
  void agentErrorInAnyPartIsAFailureOfTheHarness(String failingPart) {
    FakeTrial trial = new FakeTrial("fault.type=power-cut");
    trial.agent.stepListener =
        part -> {
          if (part.equals(failingPart)) {
            trial.cluster.removeNode("database-1");
            throw new UncheckedIOException(new IOException("a process did not stop"));
          }
        };

    Invalidity invalidity = trial.runToInvalidity();

    assertThat(invalidity.reason()).isEqualTo(Reason.HARNESS_FAILED);
    assertThat(invalidity.cause()).isEqualTo(Invalidity.Cause.STEP_FAILED);
  }
}
