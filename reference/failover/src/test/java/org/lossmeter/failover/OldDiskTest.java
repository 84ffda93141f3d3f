package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Position;
import org.lossmeter.recording.observation.LinearLog;

class OldDiskTest {
  private FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @CsvSource({
    "none, 100",
    "none, 50",
    "manager restart, 100",
    "manager restart, 50",
    "manager pause, 100",
    "partition, 100",
    "one link, 100",
    "one link after restart, 100"
  })
  void waitsForOldPrimaryAfterReplicaRestartWhateverTheManagerSaw(
      String observationGap, long offset) {
    switch (observationGap) {
      case "manager restart" -> cluster.restartManager();
      case "manager pause" -> cluster.nowNanos += TimeUnit.SECONDS.toNanos(2);
      case "partition" -> cluster.nodes.forEach(node -> node.reachable = false);
      case "one link" -> writeWhileReplicaIsUnreachable();
      case "one link after restart" -> {
        cluster.restartManager();
        writeWhileReplicaIsUnreachable();
      }
      default -> {}
    }
    cluster.advanceSeconds(2);
    cluster.oldPrimary.reachable = false;
    cluster.secondReplica.reachable = true;
    cluster.commandHook = command -> {};
    restartNode(cluster.firstReplica);
    cluster.firstReplica.received = new Position(1, offset);
    cluster.firstReplica.synced = cluster.firstReplica.received;
    assertNoPromotion();

    cluster.oldPrimary.received = new Position(1, 200);
    restartNode(cluster.oldPrimary);
    cluster.advanceSeconds(1);
    assertThat(cluster.oldPrimary.primary).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"semi-sync", "sync"})
  void prefersReplicaToOldPrimaryWhenAllRestartedNodesReportEqualPositions(String mode) {
    cluster = new FakeCluster("replication.mode=" + mode);
    restartOnlyReplicas();
    assertNoPromotion();

    restartNode(cluster.oldPrimary);
    cluster.advanceSeconds(1);
    assertThat(cluster.firstReplica.primary).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "replication.mode=async",
        "replication.fallback_timeout=10s",
        "replication.ack_point=receive",
        "failover.promotion=most-applied",
        "failover.promotion=first-reachable",
        "failover.apply_backlog=false",
        "failover.require_quorum=false",
        "failover.restart_as_primary=true"
      })
  void promotesRestartedReplicaUnderUnsafeSetting(String override) {
    cluster = new FakeCluster(override);
    restartOnlyReplicas();
    cluster.advanceSeconds(4);

    assertThat(cluster.firstReplica.primary).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"async", "semi-sync"})
  void countsEmptyDiskAsReportWithoutVote(String mode) {
    cluster = new FakeCluster("replication.mode=" + mode);
    cluster.oldPrimary.reachable = false;
    restartWithEmptyDisk(cluster.firstReplica);
    assertNoPromotion();

    restartNode(cluster.oldPrimary);
    cluster.advanceSeconds(1);
    assertThat(cluster.secondReplica.primary).isTrue();
  }

  @Test
  void waitsForOldPrimaryUnderAsyncWhenAReplicaIsBehindItsLastProbe() {
    cluster = new FakeCluster("replication.mode=async");
    restartOnlyReplicas();
    cluster.firstReplica.received = new Position(1, 50);
    cluster.firstReplica.synced = cluster.firstReplica.received;
    assertNoPromotion();

    restartNode(cluster.oldPrimary);
    cluster.advanceSeconds(1);

    assertThat(cluster.secondReplica.primary).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"200, true, database-2", "100, true, database-3", "200, false, database-3"})
  void promotesIncompleteDiskOnlyWithTheNewestLinearLog(
      long offset, boolean linear, String expectedPrimary) {
    restartNode(cluster.firstReplica);
    cluster.firstReplica.diskIncomplete = true;
    cluster.firstReplica.received = new Position(1, offset);
    cluster.firstReplica.linearLog = linear ? LinearLog.WITHOUT_POSITION : null;
    restartNode(cluster.oldPrimary);

    cluster.advanceSeconds(1);

    assertThat(cluster.getNode(expectedPrimary).primary).isTrue();
  }

  @Test
  void waitsWhenBothHoldersOfAWriteMayHaveEmptyDisks() {
    restartWithEmptyDisk(cluster.oldPrimary);
    restartWithEmptyDisk(cluster.firstReplica);

    assertNoPromotion();
  }

  @Test
  void doesNotRepointRestartedNodeUntilLatestTermIsKnown() {
    cluster.secondReplica.reachable = false;
    restartNode(cluster.firstReplica);
    cluster.restartManager();

    cluster.advanceSeconds(60);
    assertThat(cluster.commands).isEmpty();

    cluster.secondReplica.reachable = true;
    cluster.advanceSeconds(1);
    assertThat(cluster.commands)
        .containsExactly(new NodeCommand.Repoint("database-2", 1, "database-1"));
  }

  private void assertNoPromotion() {
    cluster.advanceSeconds(600);
    assertThat(cluster.commands).noneMatch(NodeCommand.Promote.class::isInstance);
  }

  private void writeWhileReplicaIsUnreachable() {
    cluster.firstReplica.reachable = false;
    cluster.commandHook =
        command -> {
          cluster.oldPrimary.received = new Position(1, cluster.oldPrimary.received.offset() + 1);
          cluster.oldPrimary.synced = cluster.oldPrimary.received;
        };
  }

  private void restartOnlyReplicas() {
    cluster.oldPrimary.reachable = false;
    restartNode(cluster.firstReplica);
    restartNode(cluster.secondReplica);
  }

  private static void restartWithEmptyDisk(FakeNode node) {
    restartNode(node);
    node.diskIncomplete = true;
    node.term = 0;
    node.received = new Position(0, 0);
  }

  private static void restartNode(FakeNode node) {
    node.restartProcess();
    node.upstream = null;
    node.diskUnverified = true;
  }
}
