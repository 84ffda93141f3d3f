package org.lossmeter.rules.trial;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Without terms, the election of a deposed primary that is still writable changes no role. Finds
 * the acks that such a node may have sent as a new primary, until {@code untilMillis}.
 */
record TermlessReelection(
    RoundRules round, RoleHistory history, SuccessorRules successors, long untilMillis) {
  /**
   * Returns the acks and {@code uncovered} writes that may follow a re-election of {@code former}.
   */
  IdentitySet selectPossibleAcks(RoleObservation former, IdentitySet uncovered) {
    if (former.term() > 0) {
      return new IdentitySet();
    }
    long endMillis = findPromotionEnd(former);
    return successors
        .findFirstSuccessor(former)
        .flatMap(this::findEarliestElection)
        .filter(millis -> millis < endMillis)
        .map(millis -> selectLaterAcks(new Tenure(former, millis), endMillis, uncovered))
        .orElseGet(IdentitySet::new);
  }

  private IdentitySet selectLaterAcks(Tenure tenure, long endMillis, IdentitySet uncovered) {
    TenureAcks acks = new TenureAcks(round, history);
    String node = tenure.getNode();
    long fromMillis = tenure.startMillis() - RoleHistory.MAX_ACK_DELAY_MILLIS;
    IdentitySet candidates =
        acks.mayHaveAckRun(node, fromMillis, endMillis)
            ? round.getAcks(node).union(uncovered)
            : uncovered;
    return acks.selectPossibleAcks(candidates, tenure);
  }

  /** Returns the first confirmed exit or reply that ended {@code promotion}. */
  private long findPromotionEnd(RoleObservation promotion) {
    return successors
        .streamExits(promotion)
        .map(StepObservation::endMillis)
        .filter(Objects::nonNull)
        .reduce(
            Math.min(untilMillis, history.findContradictingReply(promotion).orElse(untilMillis)),
            Math::min);
  }

  /**
   * Returns when an election can first have replaced {@code successor}. The tool may still report
   * the successor's own election when that node fails, and an external tool reports none.
   */
  private Optional<Long> findEarliestElection(RoleObservation successor) {
    boolean toolQueried = !round.rounds().recording.trial().hasExternalManager();
    Optional<Long> afterFailure =
        findFailureMillis(successor)
            .flatMap(
                millis ->
                    toolQueried
                        ? history.findPossibleElection(millis, untilMillis)
                        : Optional.of(millis));
    return Stream.concat(
            afterFailure.stream(), history.findNextElection(successor, untilMillis).stream())
        .reduce(Math::min);
  }

  private Optional<Long> findFailureMillis(RoleObservation successor) {
    Stream<Long> stepMillis =
        round.observed().steps().stream()
            .filter(step -> step.injectsFault() && !step.hasImpact(Impact.RESUMPTION))
            .filter(
                step ->
                    step.resolveProperties().affectsLinks()
                        ? step.hasProcess(successor.node())
                        : step.targets().contains(successor.node()))
            .map(StepObservation::startMillis)
            .filter(millis -> millis >= successor.millis());
    return Stream.concat(stepMillis, history.findInterruption(successor).stream())
        .reduce(Math::min);
  }
}
