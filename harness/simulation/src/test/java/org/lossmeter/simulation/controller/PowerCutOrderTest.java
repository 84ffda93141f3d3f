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

    assertThat(runAndListParts(trial)).hasToString(expectedParts);
  }

  @Test
  void powerCutAddsNoLagToASurvivingReplica() {
    List<String> parts = runAndListParts(createTrial("receive", CUT_WITH_SURVIVOR));

    KnownIssue.expectFailure(
        "power-cut-delays-survivor", () -> assertThat(parts).containsExactly("disk-stall[2][]"));
  }

  @ParameterizedTest
  @CsvSource({"primary, database-3", "primary, replicas", "'database-1, database-2', database-3"})
  void delayedSurvivorCannotCatchUp(String targets, String peers) {
    String delay =
        "{action: link-delay, delay: 2ms, targets: [" + targets + "], peers: " + peers + "}";

    assertThat(runAndListParts(createTrial("receive", delay, CUT_WITH_SURVIVOR)))
        .endsWith("link-stall[1][3]", "disk-stall[2][]");
  }

  @Test
  void deadReplicaDoesNotPreventTheDiskStall() {
    FakeTrial trial = createTrial("fsync", CUT_WITH_SURVIVOR);
    trial.runAt(9_500, () -> trial.cluster.removeNode("database-3"));

    assertThat(runAndListParts(trial)).contains("disk-stall[2][]");
  }

  @Test
  void asyncClusterStopsInOnePartWithoutAStall() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=postgresql",
            "replication.mode=async",
            "fault.steps=[{name: fault, action: power-cut, target: databases}]");

    List<String> parts = runAndListParts(trial);

    assertThat(trial.agent.steps)
        .filteredOn(part -> part.step().action() == Action.SIGNAL)
        .map(part -> String.join(" ", part.targets()))
        .containsExactly("database-1 database-2 database-3");
    KnownIssue.expectFailure(
        "async-power-cut-completes-fsync", () -> assertThat(parts).contains("disk-stall[2][]"));
  }

  @Test
  void replicaConfirmsNoFullLoadDuringItsOwnPowerCut() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "replication.ack_point=receive",
            "fault.steps=[{name: fault, action: power-cut, target: replicas}]");

    assertThat(runAndListParts(trial)).containsExactly("disk-stall[2][]", "disk-stall[3][]");
    long stallMillis =
        trial.agent.appliedMillis.get("fault") - trial.agent.appliedMillis.get("disk-stall");
    KnownIssue.expectFailure(
        "replica-confirms-during-power-cut", () -> assertThat(stallMillis).isLessThan(100));
  }

  private static FakeTrial createTrial(String ackPoint, String... steps) {
    return new FakeTrial(
        "database.type=postgresql",
        "replication.ack_point=" + ackPoint,
        "fault.steps=" + List.of(steps));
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
