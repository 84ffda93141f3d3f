package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.settings.Action;

class PowerCutOrderTest {
  /** The expected parts precede the SIGSTOP, and name their targets and peers by number. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      databases              | fsync   | [disk-stall[2][], disk-stall[3][]]
      database-1, database-2 | receive | [link-stall[1][3], disk-stall[2][]]
      database-1, database-2 | fsync   | []
      database-2             | receive | []
      database-1             | receive | []
      """)
  void survivingReplicaCannotCatchUpDuringADiskStall(
      String targets, String ackPoint, String expectedParts) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=postgresql",
            "replication.ack_point=" + ackPoint,
            "fault.steps=[{name: fault, action: power-cut, targets: [" + targets + "]}]");

    trial.runToRecording();

    assertThat(trial.agent.steps).anyMatch(part -> part.step().action() == Action.POWER_CUT);
    assertThat(
            trial.agent.steps.stream()
                .takeWhile(part -> part.step().action() != Action.SIGNAL)
                .map(part -> part.step().action().getLabel() + part.targets() + part.peers())
                .map(text -> text.replace("database-", ""))
                .toList())
        .hasToString(expectedParts);
  }

  @Test
  void powerCutAddsNoLagToASurvivingReplica() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=postgresql",
            "replication.ack_point=receive",
            "fault.steps=[{name: fault, action: power-cut, targets: [database-1, database-2]}]");

    trial.runToRecording();

    List<Action> actions = trial.agent.steps.stream().map(part -> part.step().action()).toList();
    List<Action> beforeStop = actions.subList(0, actions.indexOf(Action.SIGNAL));
    KnownIssue.expectFailure(
        "power-cut-delays-survivor",
        () -> assertThat(beforeStop).doesNotContain(Action.LINK_STALL));
  }
}
