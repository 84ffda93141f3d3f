package org.lossmeter.oracle.check;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The acknowledged writes that each new primary lacked while it served clients. They come from the
 * wire and the oracle's dumps alone, whichever nodes lossmeter read.
 */
public final class PrimaryLosses {
  private record Loss(long firstSeenMillis, IdentitySet writes) {}

  private final List<Loss> losses;

  public PrimaryLosses(List<WritablePeriod> periods, WireHistory wire) {
    losses =
        periods.stream()
            .filter(period -> period.findFirstUsableDump(wire).isPresent())
            .map(
                period ->
                    new Loss(period.firstSeenMillis(), findMissingAcks(period, periods, wire)))
            .sorted(Comparator.comparingLong(Loss::firstSeenMillis))
            .toList();
  }

  /** Returns the loss of the primaries that were first seen after {@code fromMillis}. */
  public IdentitySet findLoss(long fromMillis, long untilMillis) {
    return streamLosses(fromMillis, untilMillis).reduce(new IdentitySet(), IdentitySet::unionWith);
  }

  long countPrimaries() {
    return losses.size();
  }

  /** Counts the primaries that were the first to lack some write. */
  long countLosingPrimaries(long untilMillis) {
    long count = 0;
    IdentitySet earlier = new IdentitySet();
    for (IdentitySet loss : streamLosses(0, untilMillis).toList()) {
      count += loss.subtractSet(earlier).isEmpty() ? 0 : 1;
      earlier = earlier.unionWith(loss);
    }
    return count;
  }

  private Stream<IdentitySet> streamLosses(long fromMillis, long untilMillis) {
    return losses.stream()
        .filter(
            loss -> fromMillis < loss.firstSeenMillis() && loss.firstSeenMillis() <= untilMillis)
        .map(Loss::writes);
  }

  /**
   * A node that returns without a promotion may be a deposed primary, which need not have its
   * successor's writes. It must have those that it acknowledged itself, and those from before its
   * last promotion.
   */
  private static IdentitySet findMissingAcks(
      WritablePeriod period, List<WritablePeriod> periods, WireHistory wire) {
    long promotionMillis =
        periods.stream()
            .filter(other -> other.promoted() && other.node().equals(period.node()))
            .mapToLong(WritablePeriod::startMillis)
            .filter(millis -> millis <= period.startMillis())
            .max()
            .orElse(0);
    return period
        .findMissingEarlierWrites(wire)
        .intersectWith(
            wire.acknowledged
                .intersectWith(wire.findSentBefore(promotionMillis))
                .unionWith(wire.findAcknowledgedBefore(period.node(), period.startMillis())));
  }
}
