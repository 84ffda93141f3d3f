package org.lossmeter.failover.detection;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;

/**
 * Finds restarted nodes whose disk may be an old copy. A node cannot tell that by itself, so its
 * status is compared with the one that the manager saw before.
 */
public final class DiskMonitor {
  /** A node's record is outdated once its peers have reported this many advances since. */
  private static final int OUTDATED_ADVANCE_COUNT = 4;

  private final int nodeCount;
  private final ActiveClock clock;
  private final Duration gracePeriod;
  private final Map<String, NodeStatus> lastStatuses = new HashMap<>();
  private final Set<String> contactedNodes = new HashSet<>();
  private final Set<String> suspectNodes = new HashSet<>();
  private final Set<String> nodesWithTrustedTerm = new HashSet<>();

  private final Set<String> nodesVerifiedSinceGap = new HashSet<>();
  private final Map<String, Long> advanceCountByNode = new HashMap<>();
  private long advanceCount;
  private @Nullable Long observationGapNanos;

  /** {@code gracePeriod} is how long restarted nodes have no vote after an observation gap. */
  public DiskMonitor(int nodeCount, ActiveClock clock, Duration gracePeriod) {
    this.nodeCount = nodeCount;
    this.clock = clock;
    this.gracePeriod = gracePeriod;
  }

  /**
   * Records that nodes may have confirmed writes unobserved, so an old disk could pass the check.
   */
  public void recordObservationGap() {
    observationGapNanos = clock.getNanos();
    nodesVerifiedSinceGap.clear();
  }

  /** Continues from an earlier manager's {@link #listTrustedStatuses}. */
  public void restoreStatuses(List<NodeStatus> statuses) {
    for (NodeStatus status : statuses) {
      lastStatuses.put(status.node(), status);
      advanceCountByNode.put(status.node(), advanceCount);
      recordObservationGap();
    }
  }

  public List<NodeStatus> listTrustedStatuses() {
    return lastStatuses.values().stream().filter(status -> isTrusted(status.node())).toList();
  }

  /**
   * Records a node's statuses, which must arrive in order.
   *
   * @param wasResponsive whether the node was answering probes until this status
   */
  public void recordStatus(NodeStatus status, boolean wasResponsive) {
    contactedNodes.add(status.node());
    NodeStatus previous = lastStatuses.put(status.node(), status);
    boolean advanced = previous != null && status.received().compareTo(previous.received()) > 0;
    if (advanced) {
      advanceCount++;
    }
    advanceCountByNode.put(status.node(), advanceCount);
    boolean reconnected =
        !wasResponsive
            && previous != null
            && previous.processIdentity().equals(status.processIdentity());
    if (reconnected || (advanced && hasOutdatedRecord())) {
      recordObservationGap();
    }
    if (!status.diskUnverified()) {
      suspectNodes.remove(status.node());
      nodesVerifiedSinceGap.add(status.node());
    } else if (previous == null || isBehind(status, previous)) {
      suspectNodes.add(status.node());
    }
    if (isTrusted(status.node())) {
      nodesWithTrustedTerm.add(status.node());
    }
  }

  /** Returns false if {@code node} may have lost a term or a write, until it has caught up. */
  public boolean isTrusted(String node) {
    return !suspectNodes.contains(node);
  }

  /** Returns whether the position of {@code node} counts towards a quorum. */
  public boolean canVote(String node) {
    NodeStatus status = lastStatuses.get(node);
    return status != null
        && isTrusted(node)
        && (!status.diskUnverified()
            || nodesVerifiedSinceGap.contains(node)
            || observationGapNanos == null
            || clock.hasElapsed(observationGapNanos, gracePeriod));
  }

  /** Returns whether the statuses so far include the latest term that can have a primary. */
  public boolean isLatestTermKnown() {
    return nodesWithTrustedTerm.size() > nodeCount / 2 || contactedNodes.size() == nodeCount;
  }

  private boolean hasOutdatedRecord() {
    return advanceCount - Collections.min(advanceCountByNode.values()) >= OUTDATED_ADVANCE_COUNT;
  }

  /** A replica that truncated a divergent tail also counts as behind, which costs only time. */
  private static boolean isBehind(NodeStatus status, NodeStatus previous) {
    return status.term() < previous.term() || status.received().compareTo(previous.synced()) < 0;
  }
}
