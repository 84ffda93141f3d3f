package org.lossmeter.failover.detection;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Terms;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/**
 * The manager's knowledge of the cluster, and its failure detector. All of it comes from the nodes'
 * statuses, so a restarted manager needs no file.
 */
public final class ClusterView {
  private final List<String> nodes;
  private final Duration detectionTimeout;
  private final Duration syncTimeout;
  private final Duration contactTimeout;
  private final ActiveClock clock;
  private final Map<String, Long> lastReplyNanos = new HashMap<>();
  private final Map<String, Long> lastProbeNanos = new HashMap<>();
  private final Map<String, Long> usualProbeNanos = new HashMap<>();
  private final Set<String> nodesWithVerifiedTerm = new HashSet<>();
  private @Nullable PrimaryMonitor primary;
  private long highestTerm;
  private long highestTermStartNanos;
  private long contactStartNanos;
  private boolean restartedNodeSeen;

  public ClusterView(List<String> nodes, TrialSettings settings, ActiveClock clock) {
    this.nodes = nodes;
    this.clock = clock;
    detectionTimeout = settings.failover().detectionTimeout();
    contactTimeout = detectionTimeout.dividedBy(3);
    ReplicationSettings replication = settings.replication();
    syncTimeout =
        replication.ackPoint() == AckPoint.RECEIVE
            ? detectionTimeout.plus(replication.fsyncInterval())
            : detectionTimeout;
  }

  public long getHighestTerm() {
    return highestTerm;
  }

  /**
   * Returns whether the statuses so far include the latest term that a majority of the {@code
   * nodeCount} nodes adopted. A restarted node may have lost its term with its disk.
   */
  public boolean isLatestTermKnown(int nodeCount) {
    return 2 * nodesWithVerifiedTerm.size() >= nodeCount || lastReplyNanos.size() == nodeCount;
  }

  /** Returns the primary of the latest term that is known to have had one. */
  public @Nullable PrimaryMonitor getLatestPrimary() {
    return primary;
  }

  /** Returns the primary of the highest term, if it currently confirms that role. */
  public @Nullable PrimaryMonitor findServingPrimary() {
    return primary != null
            && primary.getTerm() == highestTerm
            && primary.isServing()
            && !primary.hasRestarted()
            && isResponsive(primary.getNode())
        ? primary
        : null;
  }

  /** On a slow link, replies are further apart by the time that a probe takes. */
  public boolean isResponsive(String node) {
    Long replyNanos = lastReplyNanos.get(node);
    return replyNanos != null
        && !clock.hasElapsed(
            replyNanos, contactTimeout.plusNanos(usualProbeNanos.getOrDefault(node, 0L)));
  }

  /** Only a duration that two consecutive probes reach counts, so that one stall does not. */
  public void recordProbeDuration(String node, long nanos) {
    usualProbeNanos.put(node, Math.min(nanos, lastProbeNanos.getOrDefault(node, 0L)));
    lastProbeNanos.put(node, nanos);
  }

  /** Returns a term above every term that was seen or allocated before. */
  public long allocateTerm() {
    raiseTerm(Terms.computeNextElection(highestTerm));
    return highestTerm;
  }

  /**
   * Starts to monitor {@code node} as the primary, unless one of at least {@code term} is known.
   */
  public void recordPrimary(String node, long term, List<String> replicaSet) {
    if (isLaterThanPrimary(term)) {
      primary = new PrimaryMonitor(node, term, replicaSet, clock);
    }
  }

  /** An earlier manager process may have repointed any node to a primary that this one only saw. */
  private void recordObservedPrimary(String node, long term) {
    if (isLaterThanPrimary(term)) {
      recordPrimary(node, term, List.of());
      nodes.stream().filter(other -> !other.equals(node)).forEach(this::recordFollower);
    }
  }

  private boolean isLaterThanPrimary(long term) {
    return term > (primary == null ? 0 : primary.getTerm());
  }

  /** Records that {@code node} may replicate from the primary, and so may join its replica set. */
  public void recordFollower(String node) {
    if (primary != null) {
      primary.recordFollower(node);
    }
  }

  public void recordStatus(NodeStatus status) {
    if (!hasContact()) {
      contactStartNanos = clock.getNanos();
    }
    lastReplyNanos.put(status.node(), clock.getNanos());
    if (!status.diskUnverified()) {
      nodesWithVerifiedTerm.add(status.node());
    }
    raiseTerm(status.term());
    String primaryNode = status.primary() ? status.node() : status.upstream();
    if (primaryNode != null) {
      recordObservedPrimary(primaryNode, status.term());
    } else if (status.term() > 0 && status.diskUnverified()) {
      restartedNodeSeen = true;
    }
    if (primary != null && primary.getNode().equals(status.node())) {
      primary.recordStatus(status);
    } else if (primary != null && primary.getNode().equals(status.upstream())) {
      recordFollower(status.node());
    }
  }

  /** Returns why a new primary is needed, or null if none is. */
  public @Nullable FailoverCause detectFailure() {
    if (primary != null && primary.getTerm() == highestTerm && primary.hasRestarted()) {
      return FailoverCause.RESTARTED;
    }
    // A manager that reaches no node may itself be partitioned. When contact returns, the primary
    // gets a full timeout to answer.
    if (!hasContact() || !clock.hasElapsed(contactStartNanos, detectionTimeout)) {
      return null;
    }
    if (primary != null && primary.getTerm() == highestTerm) {
      return primary.detectFailure(isResponsive(primary.getNode()), detectionTimeout, syncTimeout);
    }
    // Term 1 without a primary or a restart is a cluster that is still being initialized.
    return (highestTerm > Terms.FIRST || restartedNodeSeen)
            && clock.hasElapsed(highestTermStartNanos, detectionTimeout)
        ? FailoverCause.NO_PRIMARY
        : null;
  }

  private boolean hasContact() {
    return lastReplyNanos.keySet().stream().anyMatch(this::isResponsive);
  }

  private void raiseTerm(long term) {
    if (term > highestTerm) {
      highestTerm = term;
      highestTermStartNanos = clock.getNanos();
    }
  }
}
