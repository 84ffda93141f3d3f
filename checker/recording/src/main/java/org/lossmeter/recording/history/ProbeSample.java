package org.lossmeter.recording.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;

/**
 * Consecutive admission probes from {@code worker} to {@code node} that had the same reply. Times
 * are in milliseconds since the start of the load.
 *
 * @param sentMillis when the first one was sent; for a reply after {@link #TIMEOUT_MILLIS}, when it
 *     arrived
 * @param endMillis when the last reply arrived, or until when the worker waited for it
 * @param outstandingWriteCount the fewest load writes that meanwhile awaited a reply from the node
 * @param replicaWait whether each reply reported a commit that waits for a replica
 */
public record ProbeSample(
    String worker,
    String node,
    long sentMillis,
    long endMillis,
    ProbeReply reply,
    long outstandingWriteCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean replicaWait) {
  /** A probe without a reply for this long is {@link ProbeReply#SILENT}. */
  public static final long TIMEOUT_MILLIS = 500;

  /** The longest time from a reply to the next probe of the same sample. */
  private static final long MAX_INTERVAL_MILLIS = 150;

  public ProbeSample {
    Objects.requireNonNull(worker, "worker");
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(reply, "reply");
  }

  /** Returns whether one sample can represent this one and {@code next}, which ends later. */
  public boolean isContinuedBy(ProbeSample next) {
    return reply == next.reply
        && replicaWait == next.replicaWait
        && (outstandingWriteCount > 0) == (next.outstandingWriteCount > 0)
        && next.sentMillis - endMillis <= MAX_INTERVAL_MILLIS;
  }

  /** Requires {@link #isContinuedBy}. */
  public ProbeSample extendBy(ProbeSample next) {
    return new ProbeSample(
        worker,
        node,
        sentMillis,
        next.endMillis,
        reply,
        Math.min(outstandingWriteCount, next.outstandingWriteCount),
        replicaWait);
  }

  public ProbeSample shiftMillis(long offsetMillis) {
    return new ProbeSample(
        worker,
        node,
        sentMillis + offsetMillis,
        endMillis + offsetMillis,
        reply,
        outstandingWriteCount,
        replicaWait);
  }
}
