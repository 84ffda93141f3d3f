package org.lossmeter.recording.history;

import java.util.Objects;

/**
 * One admission probe that {@code worker} sent to {@code node}. Times are in milliseconds since the
 * start of the load.
 *
 * @param endMillis when the reply arrived, or when the worker stopped waiting for it
 * @param outstandingWriteCount the worker's load writes that awaited a reply from {@code node}
 */
public record ProbeSample(
    String worker,
    String node,
    long sentMillis,
    long endMillis,
    ProbeReply reply,
    long outstandingWriteCount) {
  public ProbeSample {
    Objects.requireNonNull(worker, "worker");
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(reply, "reply");
  }
}
