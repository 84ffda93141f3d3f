package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Position;

class FailureDetectionTest {
  private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void staysIdleUntilClusterIsInitialized(int term) {
    for (FakeNode node : cluster.nodes) {
      node.term = term;
      node.primary = false;
      node.upstream = null;
    }
    cluster.restartManager();

    cluster.advanceSeconds(60);

    assertThat(cluster.commands).isEmpty();
  }

  @Test
  void toleratesOutageShorterThanDetectionTimeout() {
    cluster.oldPrimary.reachable = false;
    cluster.advanceSeconds(2);
    cluster.oldPrimary.reachable = true;
    cluster.advanceSeconds(10);

    assertThat(cluster.commands).isEmpty();
  }

  @Test
  void doesNotCountItsOwnPauseAgainstPrimary() {
    cluster.nowNanos += TimeUnit.MINUTES.toNanos(1);
    cluster.oldPrimary.reachable = false;
    cluster.advanceSeconds(2);
    cluster.oldPrimary.reachable = true;
    cluster.advanceSeconds(10);

    assertThat(cluster.commands).isEmpty();
  }

  @Test
  void keepsPrimaryAfterManagerWasPartitionedFromAllNodes() {
    cluster.nodes.forEach(node -> node.reachable = false);
    cluster.advanceSeconds(10);
    cluster.firstReplica.reachable = true;
    cluster.advanceSeconds(1);
    cluster.nodes.forEach(node -> node.reachable = true);
    cluster.advanceSeconds(10);

    assertThat(cluster.commands).isEmpty();
  }

  @Test
  void keepsPrimaryWhenReplicasFail() {
    cluster.firstReplica.reachable = false;
    cluster.secondReplica.reachable = false;

    cluster.advanceSeconds(10);

    assertThat(cluster.commands).isEmpty();
  }

  @Test
  void replacesPrimaryWhoseFsyncHangsWithoutWaitingForItsFence() {
    cluster.oldPrimary.diskStalled = true;
    cluster.oldPrimary.received = new Position(1, 500);

    cluster.advanceSeconds(4);

    assertThat(cluster.events.get(0).details()).containsEntry("cause", "fsync_stalled");
    assertThat(cluster.firstReplica.primary).isTrue();
  }

  @Test
  void allowsForPeriodicFsyncInterval() {
    FakeCluster periodic =
        new FakeCluster("replication.ack_point=receive", "replication.fsync_interval=10s");
    periodic.oldPrimary.received = new Position(1, 500);

    periodic.advanceSeconds(12);
    assertThat(periodic.commands).isEmpty();
    periodic.advanceSeconds(2);
    assertThat(periodic.firstReplica.primary).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesPrimaryThatRestartedBetweenProbes(boolean claimsRole) {
    cluster.oldPrimary.restartProcess();
    cluster.oldPrimary.primary = claimsRole;

    cluster.advanceSeconds(1);

    assertThat(cluster.firstReplica.primary).isTrue();
    assertThat(cluster.oldPrimary.upstream).isEqualTo("database-2");
  }

  @Test
  void promotesWhenEveryProbeTakesHalfTheDetectionTimeout() {
    cluster.commandLatency = Duration.ofMillis(1_500);
    cluster.advanceSeconds(10);
    assertThat(cluster.commands).isEmpty();

    cluster.oldPrimary.reachable = false;
    cluster.advanceSeconds(20);

    assertThat(cluster.firstReplica.primary).isTrue();
  }
}
