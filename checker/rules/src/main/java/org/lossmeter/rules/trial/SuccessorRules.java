package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * A former primary looks like the only one while its successor answers no poll. Decides whether
 * that successor was really replaced.
 *
 * @param tenures the tenures of one round, in order
 */
record SuccessorRules(RoleHistory history, List<Tenure> tenures, List<StepObservation> steps) {
  /**
   * Returns whether {@code tenure} only continues a promotion that a successor had replaced. No
   * election or restart made it a new primary, so it needs its successor's acks only if the round
   * ends on it.
   */
  boolean isDeposed(Tenure tenure) {
    List<RoleObservation> earlier =
        tenures.subList(0, tenures.indexOf(tenure)).stream().map(Tenure::promotion).toList();
    return earlier.contains(tenure.promotion())
        && earlier.stream().anyMatch(promotion -> isSuccessor(promotion, tenure.promotion()));
  }

  /** Returns whether the polls allow that the last tenure's restart preceded its successor. */
  boolean mayLastBeDeposed() {
    if (tenures.isEmpty() || !tenures.get(tenures.size() - 1).isResumed()) {
      return false;
    }
    long earliestMillis = findEarliestStart(getLastPromotion());
    return tenures.stream()
        .map(Tenure::promotion)
        .anyMatch(
            promotion ->
                isSuccessor(promotion, getLastPromotion()) && promotion.millis() > earliestMillis);
  }

  /** Omits the successors that precede a restart's {@code promotion}, which is a new primary. */
  Optional<RoleObservation> findFirstSuccessor(RoleObservation promotion) {
    return tenures.stream()
        .map(Tenure::promotion)
        .filter(later -> later.millis() > promotion.millis() && isSuccessor(later, promotion))
        .findFirst();
  }

  boolean isLastDeposed() {
    return !tenures.isEmpty() && isDeposed(tenures.get(tenures.size() - 1));
  }

  /**
   * Returns whether the successor of the resumed {@code tenure} kept its promotion throughout.
   * {@code tenure} must not be the last.
   */
  boolean hasUninterruptedSuccessor(Tenure tenure) {
    int index = tenures.indexOf(tenure);
    return tenure.isResumed()
        && tenures.get(index - 1).promotion().equals(tenures.get(index + 1).promotion());
  }

  /**
   * Returns the successors of the last tenure that may still be primary at {@code untilMillis}. No
   * reply, election or confirmed step ended their role, so they lack that tenure's later acks.
   */
  List<String> listSilentSuccessors(long untilMillis) {
    return streamSilentSuccessors(untilMillis)
        .filter(promotion -> findExitMillis(promotion).isEmpty())
        .map(RoleObservation::node)
        .distinct()
        .toList();
  }

  /**
   * Returns whether a later reply or exit shows that a successor was only silent at {@code millis}.
   */
  boolean hasLiveSuccessor(long millis) {
    return streamSilentSuccessors(millis)
        .anyMatch(
            promotion ->
                history.isSurvivingPrimary(promotion.node(), millis)
                    || findExitMillis(promotion)
                        .filter(exitMillis -> exitMillis > millis)
                        .isPresent());
  }

  private Stream<RoleObservation> streamSilentSuccessors(long millis) {
    return tenures.stream()
        .map(Tenure::promotion)
        .filter(
            promotion ->
                isSuccessor(promotion, getLastPromotion())
                    && history.isLastReply(promotion, millis));
  }

  /**
   * Returns until when {@code tenure} kept its role. A node that only missed polls is writable
   * again after {@code next} began; if it is also the last, the round's read verifies that time.
   *
   * @param exitEnd returns until when the process served, given the confirmation of its exit step
   */
  long findRoleEnd(Tenure tenure, Tenure next, long untilMillis, UnaryOperator<Long> exitEnd) {
    return streamExits(tenure.promotion())
        .filter(exit -> exit.startMillis() >= tenure.promotion().millis())
        .map(StepObservation::endMillis)
        .filter(Objects::nonNull)
        .map(exitEnd)
        .reduce(findObservedRoleEnd(tenure, next, untilMillis), Math::min);
  }

  private long findObservedRoleEnd(Tenure tenure, Tenure next, long untilMillis) {
    if (!isSuccessor(tenure.promotion(), next.promotion())
        || tenure.promotion().equals(getLastPromotion())) {
      return next.startMillis();
    }
    long endMillis =
        history.listPromotions(tenure.promotion().millis(), untilMillis).stream()
            .filter(promotion -> promotion.node().equals(tenure.getNode()))
            .mapToLong(RoleObservation::millis)
            .reduce(untilMillis, Math::min);
    return endMillis <= next.startMillis()
        ? next.startMillis()
        : history
            .findWritableEnd(tenure.getNode(), next.startMillis(), endMillis)
            .orElse(next.startMillis());
  }

  private RoleObservation getLastPromotion() {
    return tenures.get(tenures.size() - 1).promotion();
  }

  private boolean isSuccessor(RoleObservation promotion, RoleObservation other) {
    return promotion.term() == other.term()
        ? history.findElectionMillis(promotion) > history.findElectionMillis(other)
        : promotion.term() > other.term();
  }

  private Optional<Long> findExitMillis(RoleObservation promotion) {
    return streamExits(promotion).map(StepObservation::startMillis).findFirst();
  }

  /** An exit that a restart followed before the promotion was seen ended an earlier process. */
  Stream<StepObservation> streamExits(RoleObservation promotion) {
    long startMillis = findEarliestStart(promotion);
    return steps.stream()
        .filter(step -> step.status() == StepObservation.Status.APPLIED)
        .filter(step -> step.hasImpact(ActionProperties.Impact.EXIT))
        .filter(step -> step.countEffects(promotion.node()) > 0)
        .filter(step -> step.startMillis() >= startMillis);
  }

  /** A promotion follows its node's previous observation, and the restart of its process. */
  private long findEarliestStart(RoleObservation promotion) {
    return steps.stream()
        .filter(
            step ->
                step.hasImpact(ActionProperties.Impact.RESUMPTION)
                    && step.targets().contains(promotion.node()))
        .mapToLong(StepObservation::startMillis)
        .filter(millis -> millis <= promotion.millis())
        .reduce(history.findEarliestStart(new Tenure(promotion, promotion.millis())), Math::max);
  }
}
