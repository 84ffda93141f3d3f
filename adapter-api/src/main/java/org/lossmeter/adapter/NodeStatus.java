package org.lossmeter.adapter;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's own account of its role. It steers a failover and never changes a count.
 *
 * @param processIdentity changes with every restart
 * @param upstream the node that this one replicates from, if any
 * @param replicaSet on a primary, the replicas whose confirmations count in this term
 * @param diskUnverified whether the process has not caught up with a primary since it started, so
 *     that its disk may be an old copy. Only for databases whose {@code term} and {@code synced}
 *     survive every restart
 */
public record NodeStatus(
    String node,
    String processIdentity,
    boolean primary,
    long term,
    @Nullable String upstream,
    List<String> replicaSet,
    Position received,
    Position synced,
    Position applied,
    boolean diskUnverified) {
  /** Creates the status of a node whose disk the failover manager does not check. */
  public NodeStatus(
      String node,
      String processIdentity,
      boolean primary,
      long term,
      @Nullable String upstream,
      List<String> replicaSet,
      Position received,
      Position synced,
      Position applied) {
    this(
        node,
        processIdentity,
        primary,
        term,
        upstream,
        replicaSet,
        received,
        synced,
        applied,
        false);
  }

  /** Returns a status without a term or positions, for an {@link ObservingClusterAdmin}. */
  public static NodeStatus ofRole(String node, String processIdentity, boolean primary) {
    Position unknown = new Position(0, 0);
    return new NodeStatus(
        node, processIdentity, primary, 0, null, List.of(), unknown, unknown, unknown);
  }

  public NodeStatus withTerm(long newTerm) {
    return new NodeStatus(
        node,
        processIdentity,
        primary,
        newTerm,
        upstream,
        replicaSet,
        received,
        synced,
        applied,
        diskUnverified);
  }
}
