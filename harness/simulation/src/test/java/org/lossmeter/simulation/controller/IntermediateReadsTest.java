package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;

/** The primary is killed at 10 s and database-2 is promoted at 13 s. Its log is not linear. */
class IntermediateReadsTest {
  private final FakeTrial trial = new FakeTrial();

  IntermediateReadsTest() {
    trial.cluster.linearLog = null;
    trial.electAt(13_000, "database-2", 2);
  }

  @Test
  void repeatsAFailedReadWhileThePrimaryLives() {
    trial.readListener =
        () -> {
          if (trial.readNodes.size() <= 2) {
            throw new IllegalStateException("the connection was reset");
          }
        };
    trial.electAt(17_500, "database-3", 3);

    assertThat(listReadNodes()).containsExactly("database-2", "database-3");
  }

  @Test
  void keepsTheReadOfAPrimaryWhoseFirstAckIsLate() {
    trial.runAt(12_000, () -> trial.worker.capacity = 0);
    trial.runAt(17_000, () -> trial.worker.capacity = 1_000);
    trial.electAt(17_200, "database-3", 3);

    assertThat(listReadNodes()).containsExactly("database-2", "database-3");
  }

  @Test
  void keepsTheReadOfAPrimaryWhoseAcksEndedDuringIt() {
    trial.runAt(13_500, () -> trial.worker.capacity = 0);

    assertThat(listReadNodes()).containsExactly("database-2");
  }

  @Test
  void recordsNoReadOfAnElectionThatServedNoClient() {
    trial.runAt(12_000, () -> trial.worker.capacity = 0);
    trial.electAt(15_000, "database-2", 3);
    trial.runAt(15_000, () -> trial.worker.capacity = 1_000);

    assertThat(trial.runRound().intermediateReads())
        .singleElement()
        .matches(read -> read.startMillis() >= 15_000);
  }

  @ParameterizedTest
  @CsvSource({"worker, true", "machine, true", "database, false"})
  void recordsWhetherTheHarnessKeptAReplacedPrimaryFromBeingRead(String cause, boolean blocked) {
    trial.readListener =
        () -> {
          if (trial.simulator.getNowMillis() < 16_500) {
            throw new IllegalStateException("the connection was reset");
          }
        };
    trial.runAt(12_900, () -> setSilent(cause, true));
    trial.electAt(15_000, "database-3", 3);
    trial.runAt(16_000, () -> setSilent(cause, false));

    assertThat(trial.runRound().blockedReads())
        .isEqualTo(blocked ? List.of("database-2") : List.of());
  }

  private void setSilent(String cause, boolean silent) {
    trial.worker.stopped = silent && cause.equals("worker");
    trial.agent.reachable = !(silent && cause.equals("machine"));
  }

  @Test
  void readsARestartedPrimaryAgain() {
    trial.runAt(15_000, () -> trial.cluster.setPrimary("database-2", 2, "second"));

    assertThat(listReadNodes()).containsExactly("database-2", "database-2");
  }

  @Test
  void recordsNoReadThatTheNextPromotionOverlaps() {
    trial.electAt(13_500, "database-3", 3);

    assertThat(listReadNodes()).containsExactly("database-3");
  }

  @Test
  void recordsNoReadOfAnElectionThatIsObservedAfterItsSuccessor() {
    trial.runAt(12_000, () -> trial.cluster.silentNodes.add("database-2"));
    trial.runAt(13_100, () -> trial.cluster.setPrimary("database-3", 3, "first"));
    trial.runAt(13_500, trial.cluster.silentNodes::clear);
    trial.runAt(17_000, () -> trial.cluster.setReplica("database-2", 3, "database-3"));

    assertThat(listReadNodes()).doesNotContain("database-2");
  }

  /**
   * database-1 may have been elected again before the read of database-2, which ends at 14 s. The
   * polls of a node that is silent from 13.8 s time out only after that.
   */
  @ParameterizedTest
  @CsvSource({
    "'', 13800, 13800, 0",
    "'', 11000, 13800, 0",
    "'', 13800, 15500, 0",
    "'', 15500, 13800, 10",
    "1, 13800, 15500, 10",
    "1, 11000, 13800, 10"
  })
  void readLosesAFormerPrimarysAcksOnlyIfAReplyOrTheirTermRulesOutAReelection(
      String term,
      long formerPrimarySilenceMillis,
      long replicaSilenceMillis,
      long expectedLostCount) {
    FakeTrial partition = createPartitionTrial();
    partition.rows.firstNodeTerm = term;
    Set<String> silentNodes = partition.cluster.silentNodes;
    partition.runAt(formerPrimarySilenceMillis, () -> silentNodes.add("database-1"));
    partition.runAt(replicaSilenceMillis, () -> silentNodes.add("database-3"));
    partition.runToRecording();

    assertThat(partition.agent.segments.listFindingsOfEachPrefix().get(0).lossBounds())
        .isEqualTo(new LossBounds(expectedLostCount, 10));
  }

  @Test
  void recordsNoReadThatAReelectionAfterTheLastPollOverlaps() {
    FakeTrial partition = createPartitionTrial();
    partition.readListener = () -> partition.cluster.setPrimary("database-1", 3, "first");
    partition.electAt(16_000, "database-1", 3);

    assertThat(partition.runRound().intermediateReads())
        .extracting(ReadObservation::node)
        .containsExactly("database-1");
  }

  /** A status from before the read's end at 14 s cannot rule out a re-election during the read. */
  @ParameterizedTest
  @CsvSource({"13900, REPLICA", "14100, UNREACHABLE"})
  void recordsNoLateReplyFromBeforeAReadAfterIt(long replyMillis, NodeRole expectedRole) {
    FakeTrial partition = createPartitionTrial();
    partition.runAt(11_000, () -> partition.cluster.silentNodes.add("database-1"));
    partition.runAt(replyMillis, () -> partition.cluster.deliverLateReply("database-1"));
    partition.runToRecording();

    assertThat(partition.getObservations().roles())
        .filteredOn(role -> role.node().equals("database-1") && role.millis() <= replyMillis)
        .last()
        .extracting(RoleObservation::role)
        .isEqualTo(expectedRole);
  }

  /** database-1 is partitioned instead of killed, and every read lacks 10 of its acks. */
  private static FakeTrial createPartitionTrial() {
    FakeTrial partition =
        new FakeTrial(
            "fault.steps=[{name: fault, action: link-stall, target: primary, peers: peers}]");
    partition.cluster.linearLog = null;
    partition.electAt(13_000, "database-2", 2);
    partition.rows.firstNodeAckCount = 20;
    partition.rows.absent.add(1, 11, 20);
    return partition;
  }

  private List<String> listReadNodes() {
    return trial.runRound().intermediateReads().stream().map(ReadObservation::node).toList();
  }
}
