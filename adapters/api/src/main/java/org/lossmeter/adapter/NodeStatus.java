package org.lossmeter.adapter;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.LinearLog;

/**
 * A node's own account of its role. It steers a failover and never classifies a write.
 *
 * @param processIdentity changes with every restart
 * @param primary whether the node accepts clients' writes, whatever role a manager gave it. Its
 *     commits may still wait for a replica
 * @param upstream the node that this one replicates from, if any
 * @param replicaSet on a primary, the replicas whose confirmations count in this term
 * @param diskUnverified whether the process has not caught up with a primary since it started, so
 *     that its disk may be an old copy. Only for databases whose {@code term} and {@code synced}
 *     survive every restart
 * @param diskIncomplete whether the node started from an empty or corrupt disk and has not caught
 *     up since
 * @param linearLog lets the checker verify a primary that died before its read; null unless the log
 *     is linear
 * @param originTerm on a primary whose connections cannot report {@code term}, the text that they
 *     report as {@link WriteConnection#getOriginTerm}. It is not a number, and changes when the
 *     process is promoted again. Otherwise it is empty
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
    boolean diskUnverified,
    boolean diskIncomplete,
    @Nullable LinearLog linearLog,
    String originTerm) {
  public NodeStatus(
      String node,
      String processIdentity,
      boolean primary,
      long term,
      @Nullable String upstream,
      List<String> replicaSet,
      Position received,
      Position synced,
      Position applied,
      boolean diskUnverified,
      boolean diskIncomplete,
      @Nullable LinearLog linearLog) {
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
        diskUnverified,
        diskIncomplete,
        linearLog,
        "");
  }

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
        false,
        false,
        null);
  }

  public NodeStatus withLinearLog(LinearLog log) {
    return new NodeStatus(
        node,
        processIdentity,
        primary,
        term,
        upstream,
        replicaSet,
        received,
        synced,
        applied,
        diskUnverified,
        diskIncomplete,
        log,
        originTerm);
  }

  public NodeStatus withOriginTerm(String newOriginTerm) {
    return new NodeStatus(
        node,
        processIdentity,
        primary,
        term,
        upstream,
        replicaSet,
        received,
        synced,
        applied,
        diskUnverified,
        diskIncomplete,
        linearLog,
        newOriginTerm);
  }

  /** Returns a status without a term or positions, for an {@link ClusterObserver}. */
  public static NodeStatus ofRole(String node, String processIdentity, boolean primary) {
    return ofRole(node, processIdentity, primary, 0);
  }

  /** Returns a status without a term, whose {@code appliedOffset} shows a replica's lag. */
  public static NodeStatus ofRole(
      String node, String processIdentity, boolean primary, long appliedOffset) {
    Position applied = new Position(0, appliedOffset);
    return new NodeStatus(
        node, processIdentity, primary, 0, null, List.of(), applied, applied, applied);
  }

  /**
   * Returns whether one of {@code statuses} is fenced in a term above that of every primary, so
   * that an election has begun and not ended.
   */
  public static boolean hasTermWithoutPrimary(Collection<NodeStatus> statuses) {
    long primaryTerm =
        statuses.stream().filter(NodeStatus::primary).mapToLong(NodeStatus::term).max().orElse(0);
    return statuses.stream()
        .anyMatch(status -> status.upstream == null && status.term > primaryTerm);
  }
}
