package org.lossmeter.ledger.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.ledger.log.LedgerLog;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Quorum;

/**
 * Decides when a restarted node has caught up.
 *
 * <p>A majority of in-service peers, replying in one epoch that includes this incarnation, holds
 * every entry that an earlier epoch can commit. Their longest prefixes are the target. Once it is
 * durable here, a majority must reply again: if too many peers died in the meantime, a majority was
 * out of service at one moment, and this node must not conceal that by entering service.
 */
final class Recovery {
  private final LedgerLog log;
  private final Quorum<Status> statuses;
  private @Nullable Map<String, Long> targetCounts;
  private boolean targetReached;
  private long targetReachedNanos;

  Recovery(Membership membership, LedgerLog log) {
    this.log = log;
    statuses = new Quorum<>(membership.nodeCount());
  }

  /** Returns whether the node may enter service. */
  boolean handleStatus(int peerIndex, Status status, long nowNanos) {
    statuses.putReply(peerIndex, status);
    if (targetReached) {
      return !statuses.findMajority(status.epoch(), this::isConfirmation).isEmpty();
    }
    List<Status> majority = statuses.findMajority(status.epoch(), Status::isInService);
    if (!majority.isEmpty()) {
      targetReached =
          updateTarget(majority).entrySet().stream()
              .allMatch(target -> log.getDurableCount(target.getKey()) >= target.getValue());
      targetReachedNanos = nowNanos;
    }
    return false;
  }

  private boolean isConfirmation(Status status) {
    return status.isInService() && status.requestSentNanos() >= targetReachedNanos;
  }

  /**
   * Every majority gives a sufficient target, so the lowest applies: it does not move with the
   * load, and it drops an uncommitted suffix whose only holder has died.
   */
  private Map<String, Long> updateTarget(List<Status> majority) {
    Map<String, Long> counts = new HashMap<>();
    for (Status status : majority) {
      status
          .streams()
          .forEach(prefix -> counts.merge(prefix.name(), prefix.entryCount(), Math::max));
    }
    if (targetCounts == null) {
      targetCounts = counts;
    } else {
      targetCounts.replaceAll((stream, count) -> Math.min(count, counts.getOrDefault(stream, 0L)));
    }
    return targetCounts;
  }
}
