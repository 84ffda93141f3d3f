package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Position;
import org.lossmeter.common.Terms;

class PromotionTest {
  private static final long SECOND_TERM = Terms.computeNextElection(Terms.FIRST);
  private static final long THIRD_TERM = Terms.computeNextElection(SECOND_TERM);

  @Test
  void fencesThenPromotesThenRepoints() {
    FakeCluster cluster = createClusterWithDeadPrimary();

    cluster.advanceSeconds(4);

    assertThat(cluster.commands)
        .containsExactly(
            new NodeCommand.Fence("database-2", SECOND_TERM),
            new NodeCommand.Fence("database-3", SECOND_TERM),
            new NodeCommand.Promote("database-3", SECOND_TERM, List.of("database-2"), true),
            new NodeCommand.Repoint("database-2", SECOND_TERM, "database-3"));
    assertThat(cluster.events)
        .map(event -> event.kind() + " " + event.node() + " " + event.details())
        .containsExactly(
            "failure_detected database-1 {cause=unreachable, term=1}",
            "candidate_unreachable database-1 {term=10000}",
            "candidate_position database-2 {applied=100, received=100, term=10000, unit=records}",
            "candidate_position database-3 {applied=50, received=200, term=10000, unit=records}",
            "promotion database-3 {policy=most-received, term=10000}");
  }

  @ParameterizedTest
  @CsvSource({
    "most-received,50,database-3",
    "most-applied,50,database-2",
    "most-applied,150,database-3",
    "first-reachable,150,database-2"
  })
  void selectsCandidateByPolicy(String policy, long secondReplicaApplied, String expectedPrimary) {
    FakeCluster cluster = createClusterWithDeadPrimary("failover.promotion=" + policy);
    cluster.secondReplica.applied = new Position(1, secondReplicaApplied);

    cluster.advanceSeconds(4);

    assertOnlyPrimary(cluster, expectedPrimary);
  }

  @Test
  void comparesTermOfLastRecordBeforeOffset() {
    FakeCluster cluster = createClusterWithDeadPrimary();
    cluster.nodes.forEach(node -> node.term = SECOND_TERM);
    cluster.firstReplica.received = new Position(SECOND_TERM, 101);

    cluster.advanceSeconds(4);

    assertOnlyPrimary(cluster, "database-2");
  }

  @Test
  void usesPositionsReportedAfterFence() {
    FakeCluster cluster = createClusterWithDeadPrimary();
    cluster.commandHook =
        command -> {
          if (command instanceof NodeCommand.Fence) {
            cluster.firstReplica.received = new Position(1, 201);
          }
        };

    cluster.advanceSeconds(4);

    assertOnlyPrimary(cluster, "database-2");
  }

  @Test
  void discardsBacklogWhenApplyBacklogIsFalse() {
    FakeCluster cluster = createClusterWithDeadPrimary("failover.apply_backlog=false");

    cluster.advanceSeconds(4);

    assertThat(cluster.secondReplica.received.offset()).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"async", "semi-sync", "sync"})
  void waitsForReturningReplicaWhenQuorumIsRequired(String mode) {
    FakeCluster cluster = createClusterWithDeadPrimary("replication.mode=" + mode);
    cluster.secondReplica.reachable = false;
    cluster.advanceSeconds(60);
    assertThat(cluster.commands).containsExactly(new NodeCommand.Fence("database-2", SECOND_TERM));

    cluster.secondReplica.restartProcess();
    cluster.advanceSeconds(1);

    assertOnlyPrimary(cluster, "database-3");
  }

  @Test
  void promotesStaleReplicaWithNonEmptyReplicaSetWhenQuorumIsNotRequired() {
    FakeCluster cluster = createClusterWithDeadPrimary("failover.require_quorum=false");
    cluster.secondReplica.reachable = false;
    cluster.advanceSeconds(4);
    assertThat(cluster.firstReplica.replicaSet).containsExactly("database-3");

    cluster.secondReplica.restartProcess();
    cluster.advanceSeconds(1);

    assertOnlyPrimary(cluster, "database-2");
  }

  @ParameterizedTest
  @CsvSource({
    "semi-sync,fsync,true",
    "semi-sync,receive,false",
    "async,receive,false",
    "sync,receive,true"
  })
  void acceptsRestartedPrimaryInQuorumOnlyIfNoAckCanBeMissing(
      String mode, String ackPoint, boolean expectedPromotion) {
    FakeCluster cluster =
        new FakeCluster("replication.mode=" + mode, "replication.ack_point=" + ackPoint);
    cluster.secondReplica.reachable = false;
    cluster.oldPrimary.received = new Position(1, 200);
    cluster.oldPrimary.restartProcess();

    cluster.advanceSeconds(10);

    assertThat(cluster.oldPrimary.primary).isEqualTo(expectedPromotion);
    assertThat(cluster.firstReplica.primary).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void promotesSurvivorOfTwoNodesOnlyWhenQuorumIsNotRequired(boolean requireQuorum) {
    FakeCluster cluster = createClusterWithDeadPrimary("failover.require_quorum=" + requireQuorum);
    cluster.restartManager(2);
    cluster.advanceSeconds(10);

    assertThat(cluster.firstReplica.primary).isEqualTo(!requireQuorum);
    assertThat(cluster.firstReplica.replicaSet)
        .isEqualTo(requireQuorum ? List.of() : List.of("database-1"));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void waitsForNodeOutsideReplicaSetThatAnyManagerMayHaveRepointed(
      int roundCount, boolean seenFollowing) {
    FakeCluster cluster =
        new FakeCluster("replication.ack_point=receive", "fault.count=" + roundCount);
    cluster.oldPrimary.replicaSet = List.of("database-2");
    cluster.secondReplica.reachable = false;
    if (!seenFollowing) {
      cluster.restartManager();
    }
    cluster.advanceSeconds(1);
    cluster.firstReplica.received = new Position(1, 200);
    cluster.oldPrimary.restartProcess();

    cluster.advanceSeconds(4);
    assertThat(cluster.nodes).noneMatch(node -> node.primary);
    cluster.secondReplica.reachable = true;
    cluster.advanceSeconds(4);

    assertOnlyPrimary(cluster, "database-2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void doesNotWaitForNodeThatHasBeenDownSinceItsOwnPromotion(int roundCount) {
    FakeCluster cluster =
        createClusterWithDeadPrimary("replication.ack_point=receive", "fault.count=" + roundCount);
    cluster.advanceSeconds(10);
    cluster.firstReplica.received = new Position(SECOND_TERM, 300);
    cluster.secondReplica.restartProcess();

    cluster.advanceSeconds(4);

    assertThat(cluster.firstReplica.primary).isTrue();
    assertThat(cluster.firstReplica.term).isEqualTo(THIRD_TERM);
    assertThat(cluster.secondReplica.primary).isFalse();
  }

  @Test
  void resumesRestartedPrimaryBehindItsReplicasWhenRestartAsPrimaryIsTrue() {
    FakeCluster cluster = createClusterWithDeadPrimary("failover.restart_as_primary=true");
    cluster.oldPrimary.restartProcess();
    cluster.oldPrimary.primary = true;

    cluster.advanceSeconds(10);

    assertOnlyPrimary(cluster, "database-1");
    assertThat(cluster.oldPrimary.term).isEqualTo(SECOND_TERM);
  }

  @Test
  void demotesStalePrimaryWhenItReturns() {
    FakeCluster cluster = createClusterWithDeadPrimary();
    cluster.advanceSeconds(4);

    cluster.oldPrimary.reachable = true;
    cluster.advanceSeconds(1);

    assertOnlyPrimary(cluster, "database-3");
  }

  @Test
  void switchoverKeepsOldPrimaryInReplicaSet() {
    FakeCluster cluster = new FakeCluster();

    cluster.manager.requestSwitchover();
    cluster.advanceSeconds(1);

    assertOnlyPrimary(cluster, "database-2");
    assertThat(cluster.firstReplica.replicaSet).containsExactly("database-1", "database-3");
  }

  @Test
  void usesNewTermAfterCandidateDiesDuringPromotion() {
    FakeCluster cluster = createClusterWithDeadPrimary();
    cluster.commandHook =
        command -> {
          if (command instanceof NodeCommand.Promote promote && promote.term() == SECOND_TERM) {
            cluster.secondReplica.reachable = false;
          }
        };
    cluster.advanceSeconds(10);
    assertThat(cluster.firstReplica.primary).isFalse();

    cluster.secondReplica.restartProcess();
    cluster.advanceSeconds(1);

    assertOnlyPrimary(cluster, "database-3");
    assertThat(cluster.secondReplica.term).isEqualTo(THIRD_TERM);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void finishesFailoverAfterManagerRestartsAtAnyCommand(int commandNumber) {
    FakeCluster cluster = createClusterWithDeadPrimary();
    AtomicInteger commandCount = new AtomicInteger();
    cluster.commandHook =
        command -> {
          if (!(command instanceof NodeCommand.Probe)
              && commandCount.incrementAndGet() == commandNumber) {
            cluster.restartManager();
          }
        };

    cluster.advanceSeconds(10);

    assertOnlyPrimary(cluster, "database-3");
    assertThat(cluster.commands).filteredOn(NodeCommand.Promote.class::isInstance).hasSize(1);
  }

  @Test
  void neverReusesTermOfEarlierManagerProcess() throws IOException {
    FakeCluster cluster = new FakeCluster();
    cluster.firstReplica.adoptTerm(SECOND_TERM);
    cluster.secondReplica.executeCommand(
        new NodeCommand.Promote("database-3", SECOND_TERM, List.of("database-2"), true));
    cluster.nodes.forEach(node -> node.reachable = false);
    cluster.oldPrimary.restartProcess();
    cluster.oldPrimary.upstream = "database-2";
    cluster.restartManager();
    cluster.advanceSeconds(5);
    assertThat(cluster.oldPrimary.term).isEqualTo(SECOND_TERM);

    cluster.firstReplica.reachable = true;
    cluster.advanceSeconds(1);

    assertThat(cluster.nodes)
        .filteredOn(node -> node.reachable && node.primary)
        .singleElement()
        .matches(node -> node.term == THIRD_TERM);
  }

  /** database-3 has received more than database-2, but applied less. */
  private static FakeCluster createClusterWithDeadPrimary(String... overrides) {
    FakeCluster cluster = new FakeCluster(overrides);
    cluster.secondReplica.received = new Position(1, 200);
    cluster.secondReplica.applied = new Position(1, 50);
    cluster.oldPrimary.reachable = false;
    return cluster;
  }

  private static void assertOnlyPrimary(FakeCluster cluster, String expected) {
    List<FakeNode> reachable = cluster.nodes.stream().filter(node -> node.reachable).toList();
    assertThat(reachable)
        .filteredOn(node -> node.primary)
        .map(node -> node.name)
        .containsExactly(expected);
    assertThat(reachable)
        .filteredOn(node -> !node.primary)
        .map(node -> node.upstream)
        .containsOnly(expected);
    assertThat(reachable).map(node -> node.term).containsOnly(reachable.get(0).term);
  }
}
