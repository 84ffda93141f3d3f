package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Without the manager's term, the election of a deposed primary that is still writable changes
 * neither its role nor its origin. Neither does a demotion and re-promotion that no poll saw and
 * that an idle connection outlived. Finds the acks that such a node may have sent as a new primary.
 */
record TermlessReelection(RoundRules round, PrimaryAcks acks) {
  /** Returns the writes that {@code former} may have acknowledged after a re-election. */
  IdentitySet selectPossibleAcks(RoleObservation former) {
    List<AckOrigin> origins = acks.timeline.listOrigins(former);
    long endMillis = findPromotionEnd(former);
    if (former.term() > 0
        && (origins.stream().allMatch(acks.timeline::identifiesElection)
            || !getHistory().hasMissedPolls(former.node(), former.millis(), endMillis))) {
      return new IdentitySet();
    }
    return getSuccessors()
        .findFirstSuccessor(former)
        .flatMap(this::findEarliestElection)
        .filter(millis -> millis < endMillis)
        .map(
            millis ->
                origins.stream()
                    .map(origin -> acks.selectLaterAcks(origin, millis, millis))
                    .reduce(
                        acks.order.excludeEarlierWrites(acks.unattributed, millis, millis),
                        IdentitySet::union))
        .orElseGet(IdentitySet::new);
  }

  /**
   * Returns the acks of {@code origin} that its node may have sent as the successor of the node of
   * {@code read}, which then did not lose them. It uses no evidence from after the read, so that a
   * running round's lost writes stay lost.
   */
  IdentitySet selectPossibleSuccessorAcks(AckOrigin origin, ReadObservation read) {
    RoleObservation primary =
        getHistory().findLastReply(read.node(), read.startMillis()).orElse(null);
    RoleObservation last = getHistory().findLastReply(origin.node(), read.endMillis()).orElse(null);
    if (primary == null
        || last == null
        || origin.node().equals(read.node())
        || acks.timeline.identifiesElection(origin)
        || getHistory().isReplying(origin.node(), getHistory().findObservedEnd(read.endMillis()))) {
      return new IdentitySet();
    }
    long electionMillis = findOwnElection(primary);
    return wasStopped(last, electionMillis, read)
        ? new IdentitySet()
        : acks.order.excludeWritesBeforeSteps(acks.getAcks(origin), electionMillis);
  }

  /** Returns the first confirmed exit or reply that ended {@code promotion}. */
  private long findPromotionEnd(RoleObservation promotion) {
    return Stream.concat(
            getSuccessors()
                .streamExits(promotion)
                .map(StepObservation::endMillis)
                .filter(Objects::nonNull),
            getHistory().findContradictingReply(promotion).stream())
        .reduce(acks.timeline.getEndMillis(), Math::min);
  }

  /**
   * Returns when an election can first have replaced {@code successor}. The tool may still report
   * the successor's own election when that node fails, and the user's own tool reports none.
   */
  private Optional<Long> findEarliestElection(RoleObservation successor) {
    long untilMillis = acks.timeline.getEndMillis();
    boolean electionsObserved =
        successor.term() == 0
            && !TrialRecord.hasUserTool(round.rounds().recording.trial().settings());
    Optional<Long> afterFailure =
        findFailureMillis(successor)
            .flatMap(
                millis ->
                    electionsObserved
                        ? getHistory().findPossibleElection(millis, untilMillis)
                        : Optional.of(millis));
    return Stream.concat(
            afterFailure.stream(), getHistory().findNextElection(successor, untilMillis).stream())
        .reduce(Math::min);
  }

  private Optional<Long> findFailureMillis(RoleObservation successor) {
    Stream<Long> stepMillis =
        round.observed().steps().stream()
            .filter(step -> step.injectsFault() && !step.hasImpact(Impact.RESUMPTION))
            .filter(
                step ->
                    step.properties().affectsLinks()
                        ? step.hasProcess(successor.node())
                        : step.targets().contains(successor.node()))
            .map(StepObservation::startMillis)
            .filter(millis -> millis >= successor.millis());
    return Stream.concat(stepMillis, getHistory().findInterruption(successor).stream())
        .reduce(Math::min);
  }

  /** A silent node may have been elected at any time since the fault and its last reply. */
  private long findOwnElection(RoleObservation primary) {
    long millis = getHistory().findElectionMillis(primary);
    if (getHistory().isReplying(primary.node(), millis - 1)) {
      return millis;
    }
    return Math.max(
        round.observed().findFirstInjection().map(StepObservation::startMillis).orElse(0L),
        getHistory()
            .findLastReply(primary.node(), millis - 1)
            .map(RoleObservation::millis)
            .orElse(0L));
  }

  /**
   * Returns whether a step ended or paused the process of {@code last} by {@code electionMillis},
   * and until {@code read}.
   */
  private boolean wasStopped(RoleObservation last, long electionMillis, ReadObservation read) {
    return round.observed().steps().stream()
        .filter(step -> step.countEffects(last.node()) > 0)
        .filter(step -> step.startMillis() >= last.millis() && step.startMillis() <= electionMillis)
        .filter(
            step ->
                step.hasImpact(Impact.EXIT)
                    || (step.hasImpact(Impact.PAUSE) && step.lastsBeyond(read.startMillis())))
        .anyMatch(step -> !mayHaveResumed(last.node(), step, read));
  }

  private boolean mayHaveResumed(String node, StepObservation stop, ReadObservation read) {
    return round.observed().steps().stream()
        .dropWhile(step -> !step.equals(stop))
        .filter(step -> step.startMillis() <= read.endMillis())
        .anyMatch(
            step ->
                step.hasImpact(Impact.UNKNOWN)
                    || (step.hasImpact(Impact.RESUMPTION) && step.targets().contains(node)));
  }

  private SuccessorRules getSuccessors() {
    return new SuccessorRules(acks.timeline, round.observed().steps());
  }

  private RoleHistory getHistory() {
    return acks.timeline.getHistory();
  }
}
