package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.ReasonDetail;

/**
 * Finds the new primaries of one round that may have lacked an ack although every read returned it.
 * A tenure counts if it may have acknowledged a write or is the round's last. A read verifies it,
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
  private final RoleHistory history;
  private final TenureAcks acks;
  private final IdentitySet uncovered;
  private final IdentitySet absent;
  private final IdentitySet absentUntilRoundEnd;
  private final long fromMillis;
  private final long untilMillis;
  private final List<Tenure> tenures;
  private final SuccessorRules successors;

  /**
   * {@code uncovered} and {@code absent} are the writes of the round {@code number}. {@code
   * absentUntilRoundEnd} omits those that only a later round's read lacks.
   */
  PrimaryRules(
      Rounds rounds,
      int number,
      IdentitySet uncovered,
      IdentitySet absent,
      IdentitySet absentUntilRoundEnd) {
    this.rounds = rounds;
    this.uncovered = uncovered;
    this.absent = absent;
    this.absentUntilRoundEnd = absentUntilRoundEnd;
    round = new RoundRules(rounds, number, rounds.observations.getRound(number));
    history = rounds.history;
    acks = new TenureAcks(round, history);
    fromMillis = round.findStartMillis();
    untilMillis = isLastRound() ? Long.MAX_VALUE : round.observed().findEndMillis();
    tenures = history.listTenures(fromMillis, untilMillis);
    successors = new SuccessorRules(history, tenures, round.observed().steps());
  }

  List<Unverified> listUnverified() {
    List<Unverified> unverified = new ArrayList<>();
    List<Tenure> laterVerified = new ArrayList<>();
    List<List<Tenure>> primaries = groupContinuousTenures();
    for (int index = primaries.size() - 1; index > 0; index--) {
      Tenure tenure = primaries.get(index).get(0);
      boolean verified =
          primaries.get(index).stream().anyMatch(this::wasRead)
              || primaries.get(index).stream().allMatch(this::isProvenByOwnWrites);
      long lackedCount = verified ? 0 : countMissingRecords(tenure, laterVerified);
      if (lackedCount == 0) {
        laterVerified.add(tenure);
      } else {
        unverified.add(
            new Unverified(
                ReasonDetail.UNREAD_SUCCESSOR,
                tenure.getNode(),
                findLaterAcks(tenure),
                lackedCount));
      }
    }
    for (int index = 1; index < tenures.size() - 1; index++) {
      findOverlapAfterRead(tenures.get(index), tenures.get(index + 1)).ifPresent(unverified::add);
      findUnorderedOverlap(tenures.get(index), tenures.get(index + 1)).ifPresent(unverified::add);
    }
    successors.listSilentSuccessors(untilMillis).stream()
        .map(node -> Unverified.ofUnobserved(ReasonDetail.SILENT_SUCCESSOR, node))
        .forEach(unverified::add);
    history.listPromotions(fromMillis, untilMillis).stream()
        .filter(promotion -> !isJudgedAsTenure(promotion))
        .filter(this::hasServedBesideSuccessor)
        .map(promotion -> Unverified.ofUnobserved(ReasonDetail.UNREAD_SUCCESSOR, promotion.node()))
        .forEach(unverified::add);
    TermlessReelection reelection = new TermlessReelection(round, history, successors, untilMillis);
    tenures.stream()
        .map(Tenure::promotion)
        .distinct()
        .filter(promotion -> !promotion.equals(tenures.get(tenures.size() - 1).promotion()))
        .filter(promotion -> mayHidePrimary(reelection.selectPossibleAcks(promotion, uncovered)))
        .map(
            promotion ->
                Unverified.ofUnobserved(ReasonDetail.POSSIBLE_REELECTION, promotion.node()))
        .forEach(unverified::add);
    acks.findUnobservedAcks(findCutMillis(), untilMillis).entrySet().stream()
        .filter(entry -> !areInLinearLog(entry.getValue()))
        .map(entry -> Unverified.ofUnobserved(ReasonDetail.UNOBSERVED_PRIMARY, entry.getKey()))
        .forEach(unverified::add);
    history.listNodes().stream()
        .filter(node -> acks.hasUnobservedAckRun(node, fromMillis, untilMillis))
        .filter(node -> mayHidePrimary(round.getAcks(node).union(uncovered)))
        .map(node -> Unverified.ofUnobserved(ReasonDetail.UNOBSERVED_PRIMARY, node))
        .forEach(unverified::add);
    if (hasLongGap() && streamWritesInGaps().anyMatch(this::mayHidePrimary)) {
      unverified.add(Unverified.ofUnobserved(ReasonDetail.HIDDEN_PRIMARY, ""));
    }
    return unverified;
  }

  /**
   * A read verifies only the writes up to its cut. If another primary stayed writable, {@code
   * tenure} lacked its later acks too, and a failback to it makes them present.
   */
  private Optional<Unverified> findOverlapAfterRead(Tenure tenure, Tenure next) {
    Rounds.Read read =
        rounds.reads.stream()
            .filter(candidate -> candidate.round() == round.number())
            .filter(candidate -> isReadOf(candidate.observation(), tenure))
            .reduce((first, second) -> second)
            .orElse(null);
    if (read == null || isProvenByOwnWrites(tenure)) {
      return Optional.empty();
    }
    long endMillis =
        successors.findRoleEnd(
            tenure, next, untilMillis, millis -> acks.findShutdownEnd(tenure, millis));
    IdentitySet overlapping = new IdentitySet();
    for (String node : history.listNodes()) {
      if (!node.equals(tenure.getNode())) {
        acks.findServiceEnd(node, read.observation().startMillis(), endMillis)
            .map(millis -> acks.excludeLaterWrites(round.getAcks(node).union(uncovered), millis))
            .ifPresent(overlapping::addRanges);
      }
    }
    return describeOverlap(
        ReasonDetail.ACKS_AFTER_READ, tenure, overlapping.subtract(read.covered()));
  }

  /**
   * A restarted primary that the polls saw just before {@code next} may have started after it, and
   * then lacked its acks.
   */
  private Optional<Unverified> findUnorderedOverlap(Tenure tenure, Tenure next) {
    if (isFirstOfNode(tenure)
        || !history.mayHaveStartedBeside(tenure, next)
        || !hasServedBesideSuccessor(tenure.promotion())) {
      return Optional.empty();
    }
    return describeOverlap(ReasonDetail.CONCURRENT_PRIMARY, tenure, findPossibleAcks(next));
  }

  private Optional<Unverified> describeOverlap(
      ReasonDetail deficiency, Tenure tenure, IdentitySet overlapping) {
    IdentitySet unchecked = overlapping.subtract(absentUntilRoundEnd);
    IdentitySet otherWrites = rounds.recording.outcomes().getIssued().subtract(unchecked);
    return unchecked.isEmpty()
        ? Optional.empty()
        : Optional.of(new Unverified(deficiency, tenure.getNode(), otherWrites, UNLIMITED));
  }

  /**
   * No read goes to a primary that restarts beside its successor, so its acks leave it unverified.
   */
  private boolean hasServedBesideSuccessor(RoleObservation promotion) {
    IdentitySet writes = round.getAcks(promotion.node()).union(uncovered);
    return mayHidePrimary(
        acks.selectPossibleAcks(writes, new Tenure(promotion, promotion.millis())));
  }

  /** Groups the tenures that count. The first group is the primary that the round began with. */
  private List<List<Tenure>> groupContinuousTenures() {
    List<List<Tenure>> groups = new ArrayList<>();
    Tenure previous = null;
    for (Tenure tenure : tenures.stream().filter(this::isCounted).toList()) {
      if (previous == null || !history.isContinuous(previous, tenure)) {
        groups.add(new ArrayList<>());
      }
      groups.get(groups.size() - 1).add(tenure);
      previous = tenure;
    }
    return groups;
  }

  /** A resumed tenure that does not count may still have served before it became the latest. */
  private boolean isJudgedAsTenure(RoleObservation promotion) {
    return tenures.stream()
        .filter(tenure -> tenure.promotion().equals(promotion))
        .anyMatch(tenure -> !tenure.isResumed() || isCounted(tenure));
  }

  private boolean isCounted(Tenure tenure) {
    return tenure.equals(tenures.get(0))
        || isLast(tenure)
        || (!successors.isDeposed(tenure)
            && !successors.hasUninterruptedSuccessor(tenure)
            && !findPossibleAcks(tenure).isEmpty());
  }

  /** Returns every write that {@code tenure} may have acknowledged. */
  private IdentitySet findPossibleAcks(Tenure tenure) {
    IdentitySet nodeAcks = round.getAcks(tenure.getNode());
    return acks.selectPossibleAcks(uncovered, tenure)
        .union(isFirstOfNode(tenure) ? nodeAcks : acks.selectPossibleAcks(nodeAcks, tenure));
  }

  /** The final read is that of the last round's last tenure. */
  private boolean wasRead(Tenure tenure) {
    return (isLastRound() && isLast(tenure))
        || rounds.reads.stream()
            .filter(read -> read.round() == round.number() && isComplete(read))
            .anyMatch(read -> isReadOf(read.observation(), tenure));
  }

  private boolean isComplete(Rounds.Read read) {
    return read.olderRowsVerified();
  }

  private boolean isReadOf(ReadObservation read, Tenure tenure) {
    return history.findLatestTenure(fromMillis, read.startMillis()).equals(Optional.of(tenure));
  }

  /**
   * If a linear log holds a write of {@code tenure}, each earlier ack in that log was in the
   * tenure's log too. The acks that are not in it are already counted as absent.
   */
  private boolean isProvenByOwnWrites(Tenure tenure) {
    IdentitySet presentAcks = round.getAcks(tenure.getNode()).subtract(absent);
    boolean attributable = streamTenures(tenure.getNode()).count() == 1 && !presentAcks.isEmpty();
    return areInLinearLog(attributable ? presentAcks : findPossibleAcks(extendToPromotion(tenure)));
  }

  /** A primary that restarted beside its successor may have served before its first tenure. */
  private Tenure extendToPromotion(Tenure tenure) {
    Tenure extended = new Tenure(tenure.promotion(), tenure.promotion().millis());
    return tenures.contains(extended) || isFirstOfNode(tenure) ? tenure : extended;
  }

  /** A retried write proves nothing, because its record may be another primary's. */
  private boolean areInLinearLog(IdentitySet writes) {
    return hasLinearLog() && !acks.hasRetries() && writes.intersect(absent).isEmpty();
  }

  private boolean hasLinearLog() {
    return tenures.stream().allMatch(tenure -> tenure.promotion().linearLog() != null);
  }

  /** Returns how many records {@code tenure} inherited fewer than one of {@code verified}. */
  private static long countMissingRecords(Tenure tenure, List<Tenure> verified) {
    LinearLog.End own = findInheritedLog(tenure).orElse(null);
    if (own == null) {
      return UNLIMITED;
    }
    return verified.stream()
        .filter(later -> !later.isResumed())
        .flatMap(later -> findInheritedLog(later).stream())
        .filter(later -> later.epoch() == own.epoch())
        .mapToLong(later -> Math.max(0, later.offset() - own.offset()))
        .min()
        .orElse(UNLIMITED);
  }

  private static Optional<LinearLog.End> findInheritedLog(Tenure tenure) {
    return Optional.ofNullable(tenure.promotion().linearLog()).map(LinearLog::inherited);
  }

  /** Returns the acks of the nodes that were no primary in this round before {@code tenure}. */
  private IdentitySet findLaterAcks(Tenure tenure) {
    return IdentitySet.unionAll(
        tenures.stream()
            .skip(tenures.indexOf(tenure))
            .filter(this::isFirstOfNode)
            .map(later -> round.getAcks(later.getNode()))
            .toList());
  }

  /**
   * Returns a time before the round's first write: the start of the last settled read before it.
   */
  private long findCutMillis() {
    return rounds.reads.stream()
        .filter(read -> read.settled() && read.round() < round.number())
        .mapToLong(read -> read.observation().startMillis())
        .reduce(0, Math::max);
  }

  /** Returns whether no controller observed the roles for long enough to miss a whole tenure. */
  private boolean hasLongGap() {
    return history.roles.measureLongestGap(fromMillis, untilMillis)
        > rounds.recording.trial().findMillis("/failover/detection_timeout").orElse(0L);
  }

  /**
   * Returns the writes whose acks would not reveal a tenure within a gap: the uncovered ones, and
   * those of each primary whose process ended in a gap, because it may have restarted there.
   */
  private Stream<IdentitySet> streamWritesInGaps() {
    return Stream.concat(
        Stream.of(uncovered),
        history.roles.listGapsWithPrimaryExit(fromMillis, untilMillis).stream()
            .map(acks::findAcksInGap));
  }

  private boolean mayHidePrimary(IdentitySet writes) {
    return !writes.isEmpty() && !areInLinearLog(writes);
  }

  private boolean isFirstOfNode(Tenure tenure) {
    return streamTenures(tenure.getNode()).findFirst().equals(Optional.of(tenure));
  }

  private Stream<Tenure> streamTenures(String node) {
    return tenures.stream().filter(tenure -> tenure.getNode().equals(node));
  }

  private boolean isLast(Tenure tenure) {
    return tenure.equals(tenures.get(tenures.size() - 1));
  }

  /** An attempt that ended before its fault has no observed round, and is judged as round 1. */
  private boolean isLastRound() {
    return round.number() >= rounds.observations.rounds().size();
  }
}
