package org.lossmeter.database.replication;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.EventKinds;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

/**
 * Decides how much of a primary's log may be acknowledged. Performs no I/O and reads no clock. Not
 * thread-safe.
 */
final class CommitTracker {
  private record UnconfirmedBatch(long endOffset, long appendNanos) {}

  private final ReplicationSettings settings;

  private final NodeEnvironment.EventSink events;

  private final ArrayDeque<UnconfirmedBatch> unconfirmedBatches = new ArrayDeque<>();
  private List<String> replicaSet;
  private long[] replicaOffsets;
  private ReplicationMode effectiveMode;
  private long commitOffset;

  CommitTracker(
      ReplicationSettings settings, List<String> replicaSet, NodeEnvironment.EventSink events) {
    this.settings = settings;
    this.replicaSet = replicaSet;
    this.events = events;
    this.replicaOffsets = new long[replicaSet.size()];
    this.effectiveMode = settings.mode();
  }

  ReplicationMode getEffectiveMode() {
    return effectiveMode;
  }

  /** A new member has confirmed nothing until its next ack. */
  void setReplicaSet(List<String> members) {
    replicaOffsets =
        members.stream()
            .mapToInt(replicaSet::indexOf)
            .mapToLong(index -> index < 0 ? 0 : replicaOffsets[index])
            .toArray();
    replicaSet = members;
  }

  void recordAppend(long endOffset, long nowNanos) {
    if (settings.fallbackTimeout() != null && effectiveMode != ReplicationMode.ASYNC) {
      unconfirmedBatches.add(new UnconfirmedBatch(endOffset, nowNanos));
    }
  }

  /** Records an ack. One from outside the replica set has no effect. */
  void recordAck(String replica, long offset) {
    int index = replicaSet.indexOf(replica);
    if (index >= 0) {
      replicaOffsets[index] = offset;
    }
  }

  /** Returns the time until the fallback to async is due, or -1 if no batch can cause one. */
  long computeFallbackDelayNanos(long nowNanos) {
    UnconfirmedBatch oldest = unconfirmedBatches.peek();
    Duration timeout = settings.fallbackTimeout();
    if (oldest == null || timeout == null) {
      return -1;
    }
    return Math.max(0, timeout.toNanos() - (nowNanos - oldest.appendNanos()));
  }

  /** Returns the commit offset, given that the primary itself has confirmed {@code localOffset}. */
  long advanceCommitOffset(long localOffset, long nowNanos) {
    long replicatedOffset = computeReplicatedOffset();
    while (!unconfirmedBatches.isEmpty()
        && unconfirmedBatches.element().endOffset() <= replicatedOffset) {
      unconfirmedBatches.remove();
    }
    if (computeFallbackDelayNanos(nowNanos) == 0) {
      unconfirmedBatches.clear();
      effectiveMode = ReplicationMode.ASYNC;
      events.recordEvent(EventKinds.FALLBACK_TO_ASYNC, Map.of());
    }
    boolean async = effectiveMode == ReplicationMode.ASYNC;
    commitOffset =
        Math.max(commitOffset, async ? localOffset : Math.min(localOffset, replicatedOffset));
    return commitOffset;
  }

  /** Ends a fallback once the replicas hold everything that was acknowledged without them. */
  void resumeIfCaughtUp(long logEndOffset, long nowNanos) {
    if (effectiveMode != settings.mode() && computeReplicatedOffset() >= commitOffset) {
      effectiveMode = settings.mode();
      recordAppend(logEndOffset, nowNanos);
      events.recordEvent(EventKinds.SEMI_SYNC_RESUMED, Map.of());
    }
  }

  /** Returns whether a commit up to {@code localOffset} lacks only a replica's confirmation. */
  boolean isAwaitingReplica(long localOffset) {
    return effectiveMode != ReplicationMode.ASYNC
        && Math.max(commitOffset, computeReplicatedOffset()) < localOffset;
  }

  private long computeReplicatedOffset() {
    long result = replicaOffsets[0];
    for (long offset : replicaOffsets) {
      result =
          settings.mode() == ReplicationMode.SYNC
              ? Math.min(result, offset)
              : Math.max(result, offset);
    }
    return result;
  }
}
