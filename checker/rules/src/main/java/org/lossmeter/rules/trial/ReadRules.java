package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Optional;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;

/** Decides whether the acks that a read under load lacks are lost. */
record ReadRules(RoundRules round, ReadObservation read) {
  enum Decision {
    COUNTED,
    /** The acks that the read lacks raise only the upper bound. */
    UNDECIDED,
    /** The node did not have to have every ack. */
    DISCARDED
  }

  /** {@code settled} is false for the read of an intermediate primary. */
  Decision decideRead(boolean settled) {
    if (!isLatestPrimary()) {
      return Decision.DISCARDED;
    }
    return settled ? Decision.COUNTED : decideIntermediateRead();
  }

  /**
   * Returns those of {@code absent} that a successor of the read node may have acknowledged: a
   * primary that no poll had seen by the end of the read, or one that was re-elected. Later polls
   * add none, so that a running round's findings stay valid.
   */
  IdentitySet selectUnorderedAcks(IdentitySet absent) {
    IdentitySet unordered = new IdentitySet();
    if (absent.isEmpty()) {
      return unordered;
    }
    PrimaryAcks acks = new PrimaryAcks(round);
    PrimaryTimeline untilRead = acks.timeline.truncateAt(read.endMillis());
    TermlessReelection reelection = new TermlessReelection(round, acks);
    for (AckOrigin origin : untilRead.listOrigins()) {
      unordered.addRanges(
          untilRead.listSenders(origin).isEmpty()
              ? acks.getAcks(origin)
              : reelection.selectPossibleSuccessorAcks(origin, read));
    }
    return unordered.intersect(absent);
  }

  /** Only the latest primary must have every ack, and only while it is not restarted. */
  private boolean isLatestPrimary() {
    int index = createTimeline(read.startMillis()).listSuccession().lastIndexOf(read.node());
    return index >= 0
        && index == createTimeline(read.endMillis()).listSuccession().size() - 1
        && round.rounds().history.listPromotions(read.startMillis(), read.endMillis()).stream()
            .noneMatch(restart -> restart.node().equals(read.node()));
  }

  private Decision decideIntermediateRead() {
    RoundObservation observed = round.observed();
    PrimaryTimeline untilRead = createTimeline(read.startMillis());
    SuccessorRules successors = new SuccessorRules(untilRead, observed.steps());
    if (new SuccessorRules(createTimeline(observed.findEndMillis()), observed.steps())
            .isSuccessorOnlySilent(read.startMillis())
        || successors.hasLiveSuccessor()
        || untilRead.isLatestDeposed()) {
      return Decision.DISCARDED;
    }
    // A later reply of a silent successor would discard the read.
    if (successors.mayLastBeDeposed()
        || (isRoundRunning() && !successors.listSilentSuccessors().isEmpty())) {
      return Decision.UNDECIDED;
    }
    return decideRestart();
  }

  /**
   * Delayed acks of a node's former process can cause the read of a restart that served no client.
   */
  private Decision decideRestart() {
    // The check of a running round has no steps.
    Optional<Long> faultMillis = findFaultMillis();
    long fromMillis = faultMillis.orElseGet(round::findStartMillis);
    RoleHistory history = round.rounds().history;
    RoleObservation restart =
        findRestart(new PrimaryTimeline(history, fromMillis, read.startMillis())).orElse(null);
    if (restart == null) {
      return Decision.COUNTED;
    }
    PrimaryAcks acks = new PrimaryAcks(round);
    IdentitySet originAcks = acks.collectAcks(acks.timeline.listOrigins(restart));
    IdentitySet laterWrites =
        round
            .rounds()
            .selectWritesUntilRead(
                round.number(),
                acks.excludeEarlierWrites(originAcks.union(acks.unattributed), restart));
    if (!acks.findOwnAcks(restart).isEmpty()
        || (faultMillis.isPresent() && !laterWrites.isEmpty())) {
      return Decision.COUNTED;
    }
    if (isRoundRunning()) {
      return Decision.UNDECIDED;
    }
    PrimaryTimeline whole =
        new PrimaryTimeline(history, fromMillis, round.observed().findEndMillis());
    if (whole.findLatestInterval().orElseThrow().getNode().equals(read.node())) {
      return Decision.COUNTED;
    }
    // An origin that it shares with an earlier promotion may have its acks.
    return originAcks.isEmpty() ? Decision.DISCARDED : Decision.UNDECIDED;
  }

  private Optional<RoleObservation> findRestart(PrimaryTimeline untilRead) {
    List<PrimaryInterval> intervals = untilRead.listIntervals();
    if (intervals.size() < 2) {
      return Optional.empty();
    }
    RoleObservation former = intervals.get(intervals.size() - 2).promotion();
    return Optional.of(intervals.get(intervals.size() - 1).promotion())
        .filter(
            promotion ->
                former.node().equals(read.node()) && !untilRead.isContinuous(former, promotion));
  }

  private boolean isRoundRunning() {
    return round.observed().read() == null && !round.rounds().hasFinalRead();
  }

  private Optional<Long> findFaultMillis() {
    return round.observed().findFirstInjection().map(StepObservation::startMillis);
  }

  private PrimaryTimeline createTimeline(long untilMillis) {
    return new PrimaryTimeline(
        round.rounds().history, findFaultMillis().orElse(read.startMillis()), untilMillis);
  }
}
