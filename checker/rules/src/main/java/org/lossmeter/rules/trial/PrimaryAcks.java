package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * Attributes a round's acks to the primaries of its timeline. An origin usually has one sender.
 * Where it has several, the markers tell their acks apart.
 */
final class PrimaryAcks {
  final PrimaryTimeline timeline;
  final WriteOrder order;

  /** The round's writes that any node may have acknowledged. */
  final IdentitySet unattributed;

  private final Map<AckOrigin, IdentitySet> acksByOrigin;

  PrimaryAcks(RoundRules round) {
    Rounds rounds = round.rounds();
    acksByOrigin = rounds.origins.getAcksByOrigin(round.number());
    unattributed = rounds.origins.getUnattributedWrites(round.number());
    order = new WriteOrder(round);
    // An attempt that ended before its fault has no observed round, and is judged as round 1.
    boolean lastRound = round.number() >= rounds.observations.rounds().size();
    timeline =
        new PrimaryTimeline(
            rounds.history,
            round.findStartMillis(),
            lastRound ? Long.MAX_VALUE : round.observed().findEndMillis(),
            acksByOrigin.keySet());
  }

  IdentitySet getAcks(AckOrigin origin) {
    return acksByOrigin.getOrDefault(origin, new IdentitySet());
  }

  IdentitySet collectAcks(List<AckOrigin> origins) {
    return IdentitySet.unionAll(origins.stream().map(this::getAcks).toList());
  }

  /** Returns the acks that only {@code promotion} can have sent. */
  IdentitySet findOwnAcks(RoleObservation promotion) {
    return collectAcks(timeline.selectOrigins(List.of(promotion)::equals));
  }

  /** Returns every write that {@code promotion} may have acknowledged. */
  IdentitySet findPossibleAcks(RoleObservation promotion) {
    return findAttributedAcks(promotion).union(excludeEarlierWrites(unattributed, promotion));
  }

  /** Returns the acks with an origin that {@code promotion} may have sent. */
  IdentitySet findAttributedAcks(RoleObservation promotion) {
    return IdentitySet.unionAll(
        timeline.listOrigins(promotion).stream()
            .map(
                origin ->
                    timeline.listSenders(origin).get(0).equals(promotion)
                        ? getAcks(origin)
                        : selectLaterAcks(
                            origin,
                            timeline.getHistory().findEarliestStart(promotion),
                            promotion.millis()))
            .toList());
  }

  /**
   * Returns {@code writes} without those that were sent before {@code promotion} can have begun.
   */
  IdentitySet excludeEarlierWrites(IdentitySet writes, RoleObservation promotion) {
    return order.excludeEarlierWrites(
        writes, timeline.getHistory().findEarliestStart(promotion), promotion.millis());
  }

  /**
   * Returns the acks of {@code origin} that may follow a promotion between the two times. The
   * second markers count only if its connections are known to be older than the steps.
   */
  IdentitySet selectLaterAcks(AckOrigin origin, long earliestMillis, long latestMillis) {
    IdentitySet acks = getAcks(origin);
    IdentitySet later = order.excludeWritesBeforeSteps(acks, earliestMillis);
    return origin.term().isEmpty() || later.equals(acks)
        ? later
        : order.excludeEarlierWrites(acks, earliestMillis, latestMillis);
  }
}
