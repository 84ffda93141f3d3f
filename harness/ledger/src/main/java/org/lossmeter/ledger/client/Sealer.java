package org.lossmeter.ledger.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Quorum;
import org.lossmeter.ledger.protocol.StreamPrefix;
import org.lossmeter.recording.SealEvidence;

/**
 * Finds the value to propose as the seal: the stream prefixes that a majority of fenced nodes
 * report identically within one epoch.
 *
 * <p>That majority intersects every majority of votes, so the prefixes contain every entry that is
 * or will be committed, and they are already durable on a majority. Fenced nodes converge by
 * fetching from each other.
 */
final class Sealer {
  private final long quorumTimeoutNanos;
  private final Quorum<Status> statuses;
  private final CompletableFuture<SealEvidence> candidate = new CompletableFuture<>();

  Sealer(Membership membership) {
    quorumTimeoutNanos = membership.quorumTimeoutNanos();
    statuses = new Quorum<>(membership.nodeCount());
  }

  CompletableFuture<SealEvidence> awaitCandidate() {
    return candidate;
  }

  void handleStatus(int nodeIndex, Status status) {
    if (candidate.isDone() || !status.isInService() || !status.fenced()) {
      return;
    }
    statuses.putReply(nodeIndex, status);
    List<Status> majority =
        statuses.findMajority(
            status.epoch(),
            other ->
                other.streams().equals(status.streams())
                    && other.getGapBoundNanos() <= quorumTimeoutNanos);
    if (!majority.isEmpty()) {
      // A smaller value may come from a status that predates a gap.
      long gapNanos = majority.stream().mapToLong(Status::getGapBoundNanos).max().orElseThrow();
      candidate.complete(
          new SealEvidence(
              status.epoch().computeNumber(),
              status.streams().stream().map(StreamPrefix::toSealedStream).toList(),
              TimeUnit.NANOSECONDS.toMillis(quorumTimeoutNanos),
              TimeUnit.NANOSECONDS.toMillis(gapNanos)));
    }
  }
}
