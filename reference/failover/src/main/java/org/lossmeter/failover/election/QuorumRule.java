package org.lossmeter.failover.election;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Terms;
import org.lossmeter.failover.detection.PrimaryMonitor;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

/**
 * Decides whether a set of fenced nodes is enough for a promotion under {@code
 * failover.require_quorum}.
 *
 * <p>A majority is always needed: two majorities intersect, so no term can have two primaries and
 * no later term can be overlooked. The set must also include a holder of every acknowledged write
 * that can still be saved.
 */
final class QuorumRule {
  private final long term;
  private final List<String> nodes;
  private final ReplicationSettings replication;
  private final @Nullable PrimaryMonitor oldPrimary;

  QuorumRule(
      long term,
      List<String> nodes,
      ReplicationSettings replication,
      @Nullable PrimaryMonitor oldPrimary) {
    this.term = term;
    this.nodes = nodes;
    this.replication = replication;
    this.oldPrimary = oldPrimary;
  }

  /** {@code fenceCount} is the number of nodes that are known to have adopted the term. */
  boolean isSatisfiedBy(List<NodeStatus> voters, int fenceCount) {
    List<String> fenced = voters.stream().map(NodeStatus::node).toList();
    if (fenceCount <= nodes.size() / 2) {
      return false;
    }
    // A replicated write is on two nodes, so one node may be missing whatever the earlier terms
    // were.
    boolean coversEarlierTerms = fenced.size() >= nodes.size() - 1;
    if (oldPrimary == null) {
      return coversEarlierTerms;
    }
    if (!coversEarlierTerms && !hasPreviousTermRecord(voters, oldPrimary.getTerm())) {
      return false;
    }
    // The primary holds every write that it acknowledged, unless a restart dropped unsynced ones.
    String primaryNode = oldPrimary.getNode();
    if (fenced.contains(primaryNode)
        && (replication.ackPoint() == AckPoint.FSYNC || !oldPrimary.hasRestarted())) {
      return true;
    }
    List<String> replicaSet = oldPrimary.getReplicaSet();
    if (replication.mode() == ReplicationMode.ASYNC || replicaSet.isEmpty()) {
      return nodes.stream().allMatch(node -> node.equals(primaryNode) || fenced.contains(node));
    }
    if (replication.mode() == ReplicationMode.SYNC) {
      return replicaSet.stream().anyMatch(fenced::contains);
    }
    Set<String> missingReplicas = new HashSet<>(replicaSet);
    missingReplicas.addAll(oldPrimary.getFollowers());
    missingReplicas.removeAll(fenced);
    return missingReplicas.size() < replication.countAwaitedReplicas(nodes.size());
  }

  /**
   * Returns whether no unknown primary can have followed {@code oldTerm}, and a voter has a record
   * of that term, which follows every write that earlier terms acknowledged.
   */
  private boolean hasPreviousTermRecord(List<NodeStatus> voters, long oldTerm) {
    return term == Terms.computeNextElection(oldTerm)
        && voters.stream().anyMatch(voter -> voter.received().term() == oldTerm);
  }
}
