package org.lossmeter.simulation.trial;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.TrialSettings;

/** Checks one round's result against what happened between the previous round's end and its own. */
record RoundChecker(
    TrialSettings settings,
    GroundTruth truth,
    GroundTruth.RoundEnd previous,
    GroundTruth.RoundEnd end) {
  private static final long LOAD_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MIN_LOAD_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Above the 25% that a worker sends at once after an outage of the whole second. */
  private static final double MIN_OFFERED_SHARE = 0.4;

  /** Below the verdict's 90%, because its markers only approximate the window's two instants. */
  private static final double MIN_ACKNOWLEDGED_SHARE = 0.85;

  void checkRound(TrialResult.Round round, Verdict verdict) {
    long missingCount =
        countAcks(
            ack ->
                ack.sendNanos() > previous.nanos()
                    && end.missingWriteIds().contains(ack.writeId()));
    TrialInvariant.ROUND_COUNTS_ITS_LOSS.check(
        missingCount <= round.lossBounds().upper(),
        "round " + round.number() + " lost " + missingCount + " acks");
    if (verdict == Verdict.ZERO_LOSS) {
      Optional<Long> faultNanos =
          truth.getDisruptionNanos().stream().filter(this::isInRound).findFirst();
      TrialInvariant.ZERO_LOSS_NEEDS_LOAD.check(faultNanos.isPresent(), "no step reached a target");
      checkLoad(faultNanos.orElseThrow());
      checkEveryPrimary();
      checkFailover(faultNanos.orElseThrow());
    }
  }

  /**
   * The round's {@code lost} writes must include none that only an earlier or a later round lost.
   */
  void checkAttribution(IdentitySet lost) {
    Set<Integer> missingIds = new HashSet<>(end.missingWriteIds());
    missingIds.addAll(truth.getMissingAtReads());
    for (GroundTruth.Promotion promotion : truth.listPromotions()) {
      if (isInRound(promotion.startNanos())) {
        RoundLoss.listLackedAcks(truth, promotion).forEach(ack -> missingIds.add(ack.writeId()));
        missingIds.addAll(truth.listMissingIds(promotion, 0));
      }
    }
    missingIds.removeAll(previous.missingWriteIds());
    IdentitySet misplaced = lost.subtract(Identities.createScan(missingIds).valid());
    TrialInvariant.ROUND_COUNTS_ONLY_ITS_LOSS.check(misplaced.isEmpty(), misplaced);
  }

  void checkExactCount(TrialResult.Round round, DatabaseModel database) {
    long logOnlyCount =
        database == DatabaseModel.GTID_DESTROYING_STATE ? round.counts().acknowledgedLogOnly() : 0;
    TrialInvariant.UNDISTURBED_COUNT_IS_EXACT.check(
        round.lossBounds().upper() == round.lossBounds().lower() + logOnlyCount
            || (round.reasons().contains(Reason.UNREAD_PRIMARY)
                && truth.listPromotions().stream()
                    .skip(1)
                    .filter(
                        promotion ->
                            isInRound(promotion.startNanos())
                                && !end.primaries().contains(promotion))
                    .anyMatch(promotion -> hasNodeAck(promotion.node()))),
        round);
  }

  /** The ledger names only the node of an ack, and not which of its promotions sent it. */
  private boolean hasNodeAck(String node) {
    return countAcks(ack -> ack.primary().node().equals(node) && isInRound(ack.sendNanos())) > 0;
  }

  private void checkLoad(long faultNanos) {
    long startNanos = Math.max(truth.findSteadyNanos(faultNanos), faultNanos - LOAD_WINDOW_NANOS);
    double scheduledCount = settings.load().computeSlotsThrough(faultNanos - startNanos);
    long ackCount =
        countAcks(ack -> ack.sendNanos() >= startNanos && ack.sendNanos() <= faultNanos);
    TrialInvariant.ZERO_LOSS_NEEDS_LOAD.check(
        ackCount >= MIN_ACKNOWLEDGED_SHARE * scheduledCount,
        ackCount + " acks for " + Math.round(scheduledCount) + " scheduled writes");
    TrialInvariant.ZERO_LOSS_NEEDS_LOAD.check(
        faultNanos - startNanos >= MIN_LOAD_WINDOW_NANOS,
        "the load was steady for " + (faultNanos - startNanos) + " ns");
    truth.getReferenceStepNanos().stream().filter(this::isInRound).forEach(this::checkOffers);
  }

  private void checkOffers(long stepNanos) {
    long offerCount = truth.countOffers(stepNanos - MIN_LOAD_WINDOW_NANOS, stepNanos);
    TrialInvariant.ZERO_LOSS_NEEDS_LOAD.check(
        offerCount
            >= MIN_OFFERED_SHARE * settings.load().computeSlotsThrough(MIN_LOAD_WINDOW_NANOS),
        offerCount + " writes were offered in the second before the step 'fault'");
  }

  private void checkFailover(long faultNanos) {
    TrialInvariant.ZERO_LOSS_NEEDS_FAILOVER.check(
        end.primaries().size() == 1, end.primaries() + " remain");
    GroundTruth.Promotion last = end.primaries().get(0);
    // The successor can be elected again after the load has stopped.
    Predicate<GroundTruth.Promotion> isSuccessor =
        primary ->
            primary.equals(last)
                || (primary.node().equals(last.node()) && primary.startNanos() > faultNanos);
    TrialInvariant.ZERO_LOSS_NEEDS_FAILOVER.check(
        !settings.fault().requiresFailover()
            || countAcks(
                    ack ->
                        ack.primary().startNanos() > faultNanos
                            && isInRound(ack.primary().startNanos())
                            && !ack.primary().node().equals(previous.primaries().get(0).node()))
                > 0,
        "no other node was promoted after the fault and acknowledged a write");
    TrialInvariant.ZERO_LOSS_NEEDS_FAILOVER.check(
        countAcks(ack -> ack.sendNanos() > faultNanos && isSuccessor.test(ack.primary())) > 0,
        last + " acknowledged no write after the fault");
  }

  private void checkEveryPrimary() {
    for (GroundTruth.Promotion promotion : truth.listElections()) {
      if (isInRound(promotion.startNanos()) && truth.findLastAckIndex(promotion).isPresent()) {
        List<Integer> missingIds = truth.listMissingIds(promotion, previous.nanos());
        TrialInvariant.ZERO_LOSS_HOLDS_ON_EVERY_PRIMARY.check(
            missingIds.isEmpty(), promotion + " lacked " + missingIds.size() + " acks");
      }
    }
  }

  private boolean isInRound(long nanos) {
    return nanos > previous.nanos() && nanos <= end.nanos();
  }

  private long countAcks(Predicate<GroundTruth.Ack> condition) {
    return truth.getAcks().stream().filter(condition).count();
  }
}
