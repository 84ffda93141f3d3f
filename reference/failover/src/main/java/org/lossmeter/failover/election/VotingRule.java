package org.lossmeter.failover.election;

import java.util.HashMap;
import java.util.Map;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.PromotionPolicy;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/**
 * Decides which nodes count in an election. A restart cannot be told from a restart with an old
 * disk, so under settings that promise no loss, a restarted node must first catch up with a
 * primary. Under other settings with a quorum, so must a node whose disk is visibly old.
 */
public final class VotingRule {
  private final boolean safeSettings;
  private final boolean checksDisks;
  private final Map<String, NodeStatus> lastCurrentStatuses = new HashMap<>();

  public VotingRule(TrialSettings settings) {
    ReplicationSettings replication = settings.replication();
    FailoverSettings failover = settings.failover();
    checksDisks = failover.requireQuorum() && !failover.restartAsPrimary();
    safeSettings =
        replication.mode() != ReplicationMode.ASYNC
            && replication.ackPoint() == AckPoint.FSYNC
            && replication.fallbackTimeout() == null
            && failover.requireQuorum()
            && failover.promotion() == PromotionPolicy.MOST_RECEIVED
            && failover.applyBacklog()
            && !failover.restartAsPrimary();
  }

  /** Returns whether the node is assumed to have every term and write that it confirmed. */
  public boolean isTrusted(NodeStatus status) {
    return !(safeSettings
        ? status.diskUnverified()
        : status.diskIncomplete() || (checksDisks && hasOldDisk(status)));
  }

  /** Records each node's statuses in order. */
  public void recordStatus(NodeStatus status) {
    if (!hasOldDisk(status)) {
      lastCurrentStatuses.put(status.node(), status);
    }
  }

  /** A restarted node that has truncated a divergent tail also matches, which costs only time. */
  private boolean hasOldDisk(NodeStatus status) {
    NodeStatus previous = lastCurrentStatuses.get(status.node());
    return status.diskUnverified()
        && previous != null
        && (status.term() < previous.term() || status.received().compareTo(previous.synced()) < 0);
  }
}
