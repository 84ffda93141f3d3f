package org.lossmeter.failover.election;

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
 * primary.
 */
public final class VotingRule {
  private final boolean safeSettings;

  public VotingRule(TrialSettings settings) {
    ReplicationSettings replication = settings.replication();
    FailoverSettings failover = settings.failover();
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
    return !(safeSettings ? status.diskUnverified() : status.diskIncomplete());
  }
}
