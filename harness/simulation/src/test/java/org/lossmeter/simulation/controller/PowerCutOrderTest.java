package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.settings.Action;

class PowerCutOrderTest {
  private static final String CUT_WITH_SURVIVOR =
      "{name: fault, action: power-cut, targets: [database-1, database-2]}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      databases              | fsync   | [disk-stall[2][], disk-stall[3][]]
      database-1, database-2 | receive | [link-stall[1][3], disk-stall[2][]]
      database-1, database-2 | fsync   | []
      database-2             | receive | [disk-stall[2][]]
      database-1             | receive | []
      """)
  void survivingReplicaCannotCatchUpDuringADiskStall(
      String targets, String ackPoint, String expectedParts) {
    FakeTrial trial =
        createTrial(ackPoint, "{name: fault, action: power-cut, targets: [" + targets + "]}");
    advanceReplica(trial, "database-2");

    assertThat(runAndListParts(trial)).hasToString(expectedParts);
  }

  @Test
  void powerCutAddsNoLagToASurvivingReplica() {
    assertThat(runAndListParts(createTrial("receive", CUT_WITH_SURVIVOR)))
        .containsExactly("disk-stall[2][]");
  }

  /** A probe cannot measure a lag that is shorter than its own latency. */
  @ParameterizedTest
  @CsvSource({
    "database-3, false, true",
    "database-3, true, false",
    "database-2, false, false",
    "replicas, false, false"
  })
  void survivorLagsAfterAStepOnItAloneUnlessItLeads(
      String delayedPeers, boolean survivorLeads, boolean expectedLinkStall) {
    String delay = "{action: link-delay, delay: 2ms, target: primary, peers: " + delayedPeers + "}";
    FakeTrial trial = createTrial("receive", delay, CUT_WITH_SURVIVOR);
    if (survivorLeads) {
      advanceReplica(trial, "database-3");
    }

    assertThat(runAndListParts(trial).contains("link-stall[1][3]")).isEqualTo(expectedLinkStall);
  }

  @Test
  void deadReplicaDoesNotPreventTheDiskStall() {
    FakeTrial trial = createTrial("fsync", CUT_WITH_SURVIVOR);
    trial.runAt(9_500, () -> trial.cluster.removeNode("database-3"));

    assertThat(runAndListParts(trial)).contains("disk-stall[2][]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      postgresql | mode=async        | databases | [0, 1, none]
      redis      | ack_point=receive | databases | [0, 1, none]
      postgresql | ack_point=receive | databases | []
      redis      | ack_point=fsync   | databases | []
      postgresql | mode=async        | replicas  | []
      """)
  void primaryThatAcknowledgesDuringTheStallGetsOneMoreWrite(
      String type, String replication, String target, String expectedLimits) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=" + type,
            "replication." + replication,
            "fault.steps=[{name: fault, action: power-cut, target: " + target + "}]");

    trial.runToRecording();

    assertThat(trial.worker.writeLimits).hasToString(expectedLimits);
  }

  @Test
  void replicaConfirmsNoFullLoadDuringItsOwnPowerCut() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "replication.ack_point=receive",
            "fault.steps=[{name: fault, action: power-cut, target: replicas}]");

    assertThat(runAndListParts(trial)).containsExactly("disk-stall[2][]", "disk-stall[3][]");
    KnownIssue.expectFailure(
        "replica-confirms-during-power-cut",
        () -> assertThat(trial.worker.writeLimits).isNotEmpty());
  }

  private static FakeTrial createTrial(String ackPoint, String... steps) {
    return new FakeTrial(
        "database.type=postgresql",
        "replication.ack_point=" + ackPoint,
        "fault.steps=" + List.of(steps));
  }

  private static void advanceReplica(FakeTrial trial, String replica) {
    trial.cluster.offset++;
    trial.cluster.setReplica(replica, 1, "database-1");
  }

  /**
   * Returns the parts before the targets stop or go silent, with their targets and peers by number.
   */
  private static List<String> runAndListParts(FakeTrial trial) {
    trial.runToRecording();

    assertThat(trial.agent.steps).anyMatch(part -> part.step().action() == Action.POWER_CUT);
    return trial.agent.steps.stream()
        .takeWhile(
            part -> part.step().action() != Action.SIGNAL && !part.peers().contains("worker-1"))
        .map(part -> part.step().action().getLabel() + part.targets() + part.peers())
        .map(text -> text.replace("database-", ""))
        .toList();
  }
}
