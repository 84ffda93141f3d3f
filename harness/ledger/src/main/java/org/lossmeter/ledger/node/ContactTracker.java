package org.lossmeter.ledger.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.ledger.protocol.ContactEvidence;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Status;

/**
 * Bounds the longest interval during which no majority of nodes was in contact.
 *
 * <p>The evidence is a chain of majority contacts from the ledger's start. A node extends the chain
 * when enough peers answer its heartbeats, and adopts a peer's chain if that gives a lower bound.
 * So a node that was paused or cut off learns that the others stayed in contact, while a gap of the
 * whole majority is in every chain and can never be removed. Only durations cross the network, and
 * message delay always counts against the ledger.
 */
final class ContactTracker {
  private final int requiredPeerCount;
  private final long maxFirstRoundTripNanos;
  private final Map<Integer, Long> answeredHeartbeatNanos = new HashMap<>();
  private boolean started;
  private long longestGapNanos;
  private long lastContactNanos;

  ContactTracker(Membership membership) {
    requiredPeerCount = membership.getMajoritySize() - 1;
    maxFirstRoundTripNanos = membership.quorumTimeoutNanos() / 4;
  }

  /** Returns null until this node knows of a contact among a majority. */
  @Nullable ContactEvidence getEvidence(long nowNanos) {
    return started ? new ContactEvidence(longestGapNanos, nowNanos - lastContactNanos) : null;
  }

  /** Adopts the chain in {@code status} if it is better than this node's. */
  void mergeEvidence(Status status, long nowNanos) {
    ContactEvidence evidence = status.contact();
    if (evidence == null) {
      return;
    }
    long contactNanos = status.requestSentNanos() - evidence.ageNanos();
    long peerBoundNanos = Math.max(evidence.longestGapNanos(), nowNanos - contactNanos);
    long ownBoundNanos = Math.max(longestGapNanos, nowNanos - lastContactNanos);
    if (!started
        || peerBoundNanos < ownBoundNanos
        || (peerBoundNanos == ownBoundNanos && contactNanos > lastContactNanos)) {
      started = true;
      longestGapNanos = evidence.longestGapNanos();
      lastContactNanos = contactNanos;
    }
  }

  /** Records a peer's answer to the heartbeat of {@code sentNanos}. Neither may be recovering. */
  void recordAnswer(int peerIndex, long sentNanos, long nowNanos) {
    answeredHeartbeatNanos.merge(peerIndex, sentNanos, Math::max);
    if (answeredHeartbeatNanos.size() < requiredPeerCount) {
      return;
    }
    List<Long> times = new ArrayList<>(answeredHeartbeatNanos.values());
    Collections.sort(times);
    long contactNanos = times.get(times.size() - requiredPeerCount);
    if (!started) {
      // A peer that is still loading classes answers late. Starting from that answer would count
      // its start-up as a gap, so the chain, and with it this node's service, waits for a later
      // one.
      started = nowNanos - contactNanos <= maxFirstRoundTripNanos;
      lastContactNanos = contactNanos;
    } else if (contactNanos > lastContactNanos) {
      // The contact lies between the heartbeat and its answer; both gaps include that interval.
      longestGapNanos = Math.max(longestGapNanos, nowNanos - lastContactNanos);
      lastContactNanos = contactNanos;
    }
  }
}
