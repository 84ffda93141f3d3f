package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;

/**
 * Finds the new primaries of one round that may have lacked an ack although every read returned it.
 * A primary counts if it may have acknowledged a write or is the round's last. A read verifies it,
 * and so does a proof from a {@link LinearLog}.
 */
final class PrimaryRules {
  private static final long UNLIMITED = Long.MAX_VALUE;

  /**
   * A primary that is not verified.
   *
   * @param laterAcks the acks that it is known not to have lacked
   * @param maxLackedCount how many of the present acks it can have lacked
   */
  record Unverified(
      ReasonDetail deficiency, String node, IdentitySet laterAcks, long maxLackedCount) {
    static Unverified ofUnobserved(ReasonDetail deficiency, String node) {
      return new Unverified(deficiency, node, new IdentitySet(), UNLIMITED);
    }
  }

  private final Rounds rounds;
  private final RoundRules round;
  private final PrimaryAcks acks;
  private final PrimaryTimeline timeline;
  private final SuccessorRules successors;
  private final IdentitySet absent;
  private final List<Rounds.Read> reads;
  private final List<Unverified> unverified = new ArrayList<>();

  /**
   * {@code absent} are the writes that a read until the end of round {@code number} lacks. A row
   * that disappears later was in the log at this round's read, so its proof stands.
   */
  PrimaryRules(Rounds rounds, int number, IdentitySet absent) {
    this.rounds = rounds;
    this.absent = absent;
    round = new RoundRules(rounds, number, rounds.observations.getRound(number));
    acks = new PrimaryAcks(round);
    timeline = acks.timeline;
    successors = new SuccessorRules(timeline, round.observed().steps());
    reads = rounds.reads.stream().filter(read -> read.round() == number).toList();
  }

  List<Unverified> listUnverified() {
    unverified.clear();
    checkObservedPrimaries();
    timeline.listPromotions().stream()
        .filter(timeline::isRestart)
        .forEach(this::checkUnorderedStart);
    for (String node : successors.listSilentSuccessors()) {
      unverified.add(Unverified.ofUnobserved(ReasonDetail.SILENT_SUCCESSOR, node));
    }
    TermlessReelection reelection = new TermlessReelection(round, acks);
    for (RoleObservation former : timeline.listPromotions()) {
      if (!isLast(former) && !isInLinearLog(reelection.selectPossibleAcks(former))) {
        unverified.add(Unverified.ofUnobserved(ReasonDetail.POSSIBLE_REELECTION, former.node()));
      }
    }
    for (UnobservedPrimaries.Candidate hidden :
        new UnobservedPrimaries(round, acks).listCandidates()) {
      if (!isInLinearLog(hidden.writes())
          && !(hidden.certain() && hasRecordInLinearLog(hidden.writes()))) {
        unverified.add(Unverified.ofUnobserved(hidden.deficiency(), hidden.node()));
      }
    }
    return unverified.stream().distinct().toList();
  }

  private void checkObservedPrimaries() {
    List<RoleObservation> laterVerified = new ArrayList<>();
    List<List<RoleObservation>> primaries = groupContinuousPromotions();
    for (int index = primaries.size() - 1; index > 0; index--) {
      List<RoleObservation> promotions = primaries.get(index);
      RoleObservation first = promotions.get(0);
      boolean proven = promotions.stream().allMatch(this::isProvenByOwnWrites);
      long lackedCount =
          proven || promotions.stream().anyMatch(this::wasRead)
              ? 0
              : countMissingRecords(first, laterVerified);
      if (lackedCount == 0) {
        laterVerified.add(first);
      } else {
        unverified.add(
            new Unverified(
                ReasonDetail.UNREAD_SUCCESSOR, first.node(), findLaterAcks(first), lackedCount));
      }
      if (!proven && promotions.stream().noneMatch(this::isLast)) {
        reads.stream()
            .filter(read -> promotions.stream().anyMatch(own -> isReadOf(read, own)))
            .reduce((earlier, later) -> later)
            .ifPresent(read -> checkAcksAfterRead(promotions.get(promotions.size() - 1), read));
      }
    }
  }

  /** Groups the promotions that count. The first group is the primary that the round began with. */
  private List<List<RoleObservation>> groupContinuousPromotions() {
    List<List<RoleObservation>> groups = new ArrayList<>();
    RoleObservation previous = null;
    for (RoleObservation promotion : timeline.listPromotions()) {
      if (previous == null || isLast(promotion) || !acks.findPossibleAcks(promotion).isEmpty()) {
        if (previous == null || !timeline.isContinuous(previous, promotion)) {
          groups.add(new ArrayList<>());
        }
        groups.get(groups.size() - 1).add(promotion);
        previous = promotion;
      }
    }
    return groups;
  }

  /**
   * A read verifies only the writes up to its cut. If a predecessor stayed writable, {@code
   * promotion} lacked its later acks too, and a failback to it makes them present.
   */
  private void checkAcksAfterRead(RoleObservation promotion, Rounds.Read read) {
    List<RoleObservation> predecessors =
        timeline.listPromotions().stream()
            .filter(other -> !other.node().equals(promotion.node()))
            .filter(other -> timeline.isPredecessor(other, promotion))
            .toList();
    List<RoleObservation> serving =
        predecessors.stream()
            .filter(other -> !successors.hasEnded(other, read.observation().startMillis()))
            .toList();
    // The later acks of an origin with several senders are not those of one that has ended.
    IdentitySet overlapping =
        acks.collectAcks(
                timeline.selectOrigins(
                    senders ->
                        senders.isEmpty()
                            || senders.stream()
                                .anyMatch(
                                    (senders.size() == 1 ? predecessors : serving)::contains)))
            .union(serving.isEmpty() ? new IdentitySet() : acks.unattributed)
            .subtract(read.covered());
    IdentitySet ownAcks = acks.findAttributedAcks(promotion);
    for (StepObservation step : successors.listStepsFromEnd(promotion)) {
      // SIGTERM is confirmed when it is sent, and the process can go on serving.
      if (acks.order.selectWritesAfter(ownAcks, step).isEmpty()) {
        overlapping = overlapping.subtract(acks.order.selectWritesAfter(overlapping, step));
      }
    }
    addOverlap(ReasonDetail.ACKS_AFTER_READ, promotion, overlapping);
  }

  /**
   * A {@code restart} that the polls saw before a successor may have started after it, and then
   * lacked its acks.
   */
  private void checkUnorderedStart(RoleObservation restart) {
    for (RoleObservation later : timeline.listPromotions()) {
      if (!later.node().equals(restart.node())
          && later.millis() >= restart.millis()
          && rounds.history.mayHaveStartedBefore(later, restart)
          && !isProvenByOwnWrites(restart)) {
        addOverlap(ReasonDetail.CONCURRENT_PRIMARY, restart, acks.findPossibleAcks(later));
      }
    }
  }

  private void addOverlap(
      ReasonDetail deficiency, RoleObservation promotion, IdentitySet overlapping) {
    IdentitySet unchecked = overlapping.subtract(absent);
    if (!unchecked.isEmpty()) {
      IdentitySet otherWrites = rounds.recording.outcomes().getIssued().subtract(unchecked);
      unverified.add(new Unverified(deficiency, promotion.node(), otherWrites, UNLIMITED));
    }
  }

  /** The final read is that of the last round's last primary. */
  private boolean wasRead(RoleObservation promotion) {
    return (round.number() >= rounds.observations.rounds().size()
            && isReadable(timeline, promotion))
        || reads.stream().anyMatch(read -> read.olderRowsVerified() && isReadOf(read, promotion));
  }

  private boolean isReadOf(Rounds.Read read, RoleObservation promotion) {
    return isReadable(timeline.truncateAt(read.observation().startMillis()), promotion);
  }

  /**
   * Returns whether a read at the end of {@code untilRead} shows what {@code promotion} had. A
   * deposed primary without terms may have caught up as a replica while it missed polls.
   */
  private static boolean isReadable(PrimaryTimeline untilRead, RoleObservation promotion) {
    return untilRead
            .findLatestInterval()
            .map(PrimaryInterval::promotion)
            .equals(Optional.of(promotion))
        && (promotion.term() > 0
            || !promotion.originTerm().isEmpty()
            || !untilRead.isLatestDeposed());
  }

  /**
   * If a linear log holds a write of {@code promotion}, each earlier ack in that log was in its log
   * too. The acks that are not in it are already counted as absent.
   */
  private boolean isProvenByOwnWrites(RoleObservation promotion) {
    IdentitySet possibleAcks = acks.findPossibleAcks(promotion);
    return hasRecordInLinearLog(acks.findOwnAcks(promotion))
        || (round.getSlots().selectApplicationWrites(possibleAcks).isEmpty()
            && isInLinearLog(possibleAcks));
  }

  /** An application may have retried its write, whose record may then be another primary's. */
  private boolean hasRecordInLinearLog(IdentitySet writes) {
    return hasLinearLog() && !round.getSlots().selectProbeWrites(writes).subtract(absent).isEmpty();
  }

  /** Returns whether the primary of any of {@code writes} is proven, whichever it sent. */
  private boolean isInLinearLog(IdentitySet writes) {
    return writes.isEmpty() || (hasLinearLog() && writes.intersect(absent).isEmpty());
  }

  /** A retried write proves nothing, because its record may be another primary's. */
  private boolean hasLinearLog() {
    return !acks.order.hasRetries()
        && timeline.listPromotions().stream().allMatch(promotion -> promotion.linearLog() != null);
  }

  /**
   * Returns how many records {@code promotion} inherited fewer than one of {@code verified}. A
   * primary that restarted beside its successor is not ordered by its position.
   */
  private long countMissingRecords(RoleObservation promotion, List<RoleObservation> verified) {
    LinearLog.End own = findInheritedLog(promotion).orElse(null);
    if (own == null) {
      return UNLIMITED;
    }
    return verified.stream()
        .filter(later -> !isBesideSuccessor(later))
        .flatMap(later -> findInheritedLog(later).stream())
        .filter(later -> later.epoch() == own.epoch())
        .mapToLong(later -> Math.max(0, later.offset() - own.offset()))
        .min()
        .orElse(UNLIMITED);
  }

  private boolean isBesideSuccessor(RoleObservation promotion) {
    return !timeline.listIntervals().contains(new PrimaryInterval(promotion, promotion.millis()));
  }

  private static Optional<LinearLog.End> findInheritedLog(RoleObservation promotion) {
    return Optional.ofNullable(promotion.linearLog()).map(LinearLog::inherited);
  }

  /** Returns the acks that no predecessor of {@code promotion} can have sent. */
  private IdentitySet findLaterAcks(RoleObservation promotion) {
    return acks.collectAcks(
        timeline.selectOrigins(
            senders ->
                !senders.isEmpty()
                    && senders.stream()
                        .noneMatch(sender -> timeline.isPredecessor(sender, promotion))));
  }

  private boolean isLast(RoleObservation promotion) {
    return timeline
        .findLatestInterval()
        .map(PrimaryInterval::promotion)
        .equals(Optional.of(promotion));
  }
}
