package org.lossmeter.ledger.client;

import java.util.concurrent.CompletableFuture;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Quorum;

/** Awaits a majority without a gap among the replies to the requests from a number on. */
final class MajorityConfirmation {
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final long quorumTimeoutNanos;
  private final long firstRequestNumber;
  private final Quorum<Status> statuses;

  MajorityConfirmation(Membership membership, long firstRequestNumber) {
    this.firstRequestNumber = firstRequestNumber;
    quorumTimeoutNanos = membership.quorumTimeoutNanos();
    statuses = new Quorum<>(membership.nodeCount());
  }

  void handleStatus(int nodeIndex, Status status) {
    if (status.requestSentNanos() >= firstRequestNumber) {
      statuses.putReply(nodeIndex, status);
      if (!statuses.findMajority(status.epoch(), this::hasNoGap).isEmpty()) {
        completion.complete(null);
      }
    }
  }

  private boolean hasNoGap(Status status) {
    return status.isInService() && status.getGapBoundNanos() <= quorumTimeoutNanos;
  }
}
