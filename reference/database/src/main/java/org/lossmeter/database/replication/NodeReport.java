package org.lossmeter.database.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.settings.ReplicationMode;

/**
 * A node's answer to {@code STATUS} and {@code FENCE}.
 *
 * @param caughtUp false from an empty or corrupt disk until the node has copied a primary's log
 * @param diskUnverified true until this process has copied a primary's log or become primary
 * @param logApplied whether the state holds the whole log, except a primary's own writes that await
 *     a replica
 * @param backlogApplied whether the node is primary and has applied the log from before its
 *     promotion
 * @param upstream the primary that this node replicates from
 * @param replicaSet the term's replica set; on a replica, empty until it has reached its upstream
 * @param connectedPeers the nodes with which replication is established
 * @param effectiveMode the configured mode, or async after a fallback
 * @param inherited the end of the log without what this process wrote as primary of this term
 */
public record NodeReport(
    String node,
    int incarnation,
    boolean primary,
    long term,
    boolean caughtUp,
    boolean diskUnverified,
    boolean logApplied,
    boolean backlogApplied,
    @Nullable String upstream,
    List<String> replicaSet,
    List<String> connectedPeers,
    ReplicationMode effectiveMode,
    LogPosition received,
    LogPosition synced,
    LogPosition applied,
    LogPosition inherited) {
  public String formatProcessIdentity() {
    return node + "." + incarnation;
  }
}
