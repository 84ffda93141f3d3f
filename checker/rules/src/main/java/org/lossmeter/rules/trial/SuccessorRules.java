package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides when a primary's role ended. A former primary looks like the only one while its successor
 * answers no poll, so silence ends no role.
 *
 * @param timeline the primaries of one round
 */
record SuccessorRules(PrimaryTimeline timeline, List<StepObservation> steps) {
  /** Returns whether the polls allow that the last interval's restart preceded its successor. */
  boolean mayLastBeDeposed() {
    if (timeline.findLatestInterval().filter(PrimaryInterval::isResumed).isEmpty()) {
      return false;
    }
    long earliestMillis = findEarliestStart(getLastPromotion());
    return streamSuccessors(getLastPromotion())
        .anyMatch(promotion -> promotion.millis() > earliestMillis);
  }

  /** Omits the successors that precede a restart's {@code promotion}, which is a new primary. */
  Optional<RoleObservation> findFirstSuccessor(RoleObservation promotion) {
    return streamSuccessors(promotion)
        .filter(later -> later.millis() > promotion.millis())
        .findFirst();
  }

  /**
   * Returns the successors of the last interval that may still be primary at the timeline's end. No
   * reply, election or confirmed step ended their role, so they lack that interval's later acks.
   */
  List<String> listSilentSuccessors() {
    return streamSilentSuccessors()
        .filter(promotion -> streamExits(promotion).findAny().isEmpty())
        .map(RoleObservation::node)
        .distinct()
        .toList();
  }

  /** Returns whether a reply or exit after the timeline shows that a successor was only silent. */
  boolean hasLiveSuccessor() {
    long millis = timeline.getEndMillis();
    return streamSilentSuccessors()
        .anyMatch(
            promotion ->
                getHistory().isSurvivingPrimary(promotion.node(), millis)
                    || streamExits(promotion)
                        .limit(1)
                        .anyMatch(exit -> exit.startMillis() > millis));
  }

  /**
   * Returns whether a former primary at {@code millis} may have had a writable, but silent,
   * successor.
   */
  boolean isSuccessorOnlySilent(long millis) {
    List<PrimaryInterval> intervals = timeline.listIntervals();
    int index = timeline.truncateAt(millis).listIntervals().size() - 1;
    if (index <= 0 || index + 1 >= intervals.size()) {
      return false;
    }
    RoleObservation previous = intervals.get(index - 1).promotion();
    RoleObservation next = intervals.get(index + 1).promotion();
    return intervals.get(index).promotion().millis() < previous.millis()
        && (next.equals(previous) || getHistory().mayHaveBeenHidden(next, millis));
  }

  /**
   * Returns whether a reply, or an exit that the polls confirm, ended the role by {@code millis}.
   */
  boolean hasEnded(RoleObservation promotion, long millis) {
    return getHistory().findContradictingReply(promotion).filter(end -> end <= millis).isPresent()
        || (streamExits(promotion).anyMatch(exit -> !exit.lastsBeyond(millis))
            && !getHistory().listPrimaries(millis).contains(promotion));
  }

  /** Returns the exit step of {@code promotion}, and each step that began after its role ended. */
  List<StepObservation> listStepsFromEnd(RoleObservation promotion) {
    long endMillis =
        Stream.concat(
                getHistory().findContradictingReply(promotion).stream(),
                streamExits(promotion).map(StepObservation::startMillis))
            .filter(millis -> millis >= promotion.millis())
            .reduce(Long.MAX_VALUE, Math::min);
    return steps.stream().filter(step -> step.startMillis() >= endMillis).toList();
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

  private Stream<RoleObservation> streamSilentSuccessors() {
    return timeline.findLatestInterval().stream()
        .flatMap(last -> streamSuccessors(last.promotion()))
        .filter(promotion -> getHistory().isLastReply(promotion, timeline.getEndMillis()));
  }

  private Stream<RoleObservation> streamSuccessors(RoleObservation predecessor) {
    return timeline.listIntervals().stream()
        .map(PrimaryInterval::promotion)
        .filter(promotion -> timeline.isSuccessor(promotion, predecessor));
  }

  private RoleObservation getLastPromotion() {
    return timeline.findLatestInterval().orElseThrow().promotion();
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
        .reduce(getHistory().findEarliestStart(promotion), Math::max);
  }

  private RoleHistory getHistory() {
    return timeline.getHistory();
  }
}
