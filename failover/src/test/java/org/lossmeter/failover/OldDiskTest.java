package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;

class OldDiskTest {
  private final FakeCluster cluster = new FakeCluster("failover.deadline=60s");

  @Test
  void promotesRestartedReplicaWhoseDiskIsCurrent() {
    cluster.oldPrimary.reachable = false;
    restartNode(cluster.firstReplica);

    cluster.advanceSeconds(4);

    assertThat(cluster.firstReplica.primary).isTrue();
  }

  @Test
  void waitsForOldPrimaryWhenReplicaRestartsWithOldDisk() {
    cluster.oldPrimary.reachable = false;
    restartNode(cluster.firstReplica);
    cluster.firstReplica.received = new Position(1, 50);
    cluster.firstReplica.synced = cluster.firstReplica.received;

    assertPromotionWaitsForOldPrimary();
  }

  @Test
  void waitsForOldPrimaryWhenNewManagerHasNoStatusOfRestartedReplica() {
    cluster.oldPrimary.reachable = false;
    restartNode(cluster.firstReplica);
    cluster.restartManager();

    assertPromotionWaitsForOldPrimary();
  }

  @ParameterizedTest
  @CsvSource({"100, true", "50, false"})
  void comparesRestartedReplicaWithStatusesOfEarlierManager(
      long offset, boolean expectedPromotion, @TempDir Path directory) {
    StatusFile file = new StatusFile(directory);
    file.writeStatuses(cluster.manager.getDiskMonitor().listTrustedStatuses());
    cluster.oldPrimary.reachable = false;
    restartNode(cluster.firstReplica);
    cluster.firstReplica.received = new Position(1, offset);
    cluster.firstReplica.synced = cluster.firstReplica.received;

    cluster.restartManager();
    cluster.manager.getDiskMonitor().restoreStatuses(file.readStatuses());
    cluster.advanceSeconds(60);

    assertThat(cluster.commands.stream().anyMatch(NodeCommand.Promote.class::isInstance))
        .isEqualTo(expectedPromotion);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "pause", "partition", "one link", "one link after restart"})
  void waitsHalfTheDeadlineForOldPrimaryAfterObservationGap(String cause) {
    switch (cause) {
      case "restart" -> restartManagerWithStatuses();
      case "pause" -> cluster.nowNanos += TimeUnit.SECONDS.toNanos(2);
      case "one link" -> writeWhileReplicaIsUnreachable(1);
      case "one link after restart" -> {
        restartManagerWithStatuses();
        writeWhileReplicaIsUnreachable(40);
      }
      default -> {
        cluster.nodes.forEach(node -> node.reachable = false);
        cluster.advanceSeconds(2);
        cluster.secondReplica.reachable = true;
      }
    }
    cluster.oldPrimary.reachable = false;
    restartNode(cluster.firstReplica);

    cluster.advanceSeconds(29);
    assertThat(cluster.firstReplica.primary).isFalse();

    cluster.advanceSeconds(2);
    assertThat(cluster.firstReplica.primary).isTrue();
  }

  @Test
  void ignoresTruncatedStatusFile(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("statuses.json"), "[{\"node\":");

    assertThat(new StatusFile(directory).readStatuses()).isEmpty();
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

  private void assertPromotionWaitsForOldPrimary() {
    cluster.advanceSeconds(60);
    assertThat(cluster.commands).noneMatch(NodeCommand.Promote.class::isInstance);

    cluster.oldPrimary.received = new Position(1, 200);
    restartNode(cluster.oldPrimary);
    cluster.advanceSeconds(1);
    assertThat(cluster.oldPrimary.primary).isTrue();
  }

  private void restartManagerWithStatuses() {
    List<NodeStatus> statuses = cluster.manager.getDiskMonitor().listTrustedStatuses();
    cluster.restartManager();
    cluster.manager.getDiskMonitor().restoreStatuses(statuses);
  }

  private void writeWhileReplicaIsUnreachable(int seconds) {
    cluster.firstReplica.reachable = false;
    cluster.commandHook =
        command -> {
          cluster.oldPrimary.received = new Position(1, cluster.oldPrimary.received.offset() + 1);
          cluster.oldPrimary.synced = cluster.oldPrimary.received;
        };
    cluster.advanceSeconds(seconds);
  }

  private static void restartNode(FakeNode node) {
    node.restartProcess();
    node.upstream = null;
    node.diskUnverified = true;
  }
}
