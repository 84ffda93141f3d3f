package org.lossmeter.controller.fault;

import java.util.List;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;

/** Computes the terms that {@code promote} steps assign under the built-in manager. */
public record PromotionTerms(List<RoleObservation> roles) {
  /**
   * Returns the highest term that was reported until {@code millis}. A target may have missed an
   * election, whose winner may be down by then.
   */
  long findHighestTerm(long millis) {
    return roles.stream()
        .filter(role -> role.millis() <= millis)
        .mapToLong(RoleObservation::term)
        .max()
        .orElse(0);
  }

  /**
   * Returns whether one of {@code steps} gave {@code node} a term above {@code term}. The roles
   * need not show it, because a later step can kill the node before the next poll.
   */
  public boolean hasAssignedHigherTerm(List<StepObservation> steps, String node, long term) {
    int earlierCount = 0;
    for (StepObservation step : steps) {
      if (step.action().equals(Action.PROMOTE.getLabel()) && !step.wasSkipped()) {
        long highestTerm = findHighestTerm(step.startMillis()) + earlierCount;
        if (step.countEffects(node) > 0
            && BoundStep.computePromotionTerm(highestTerm, step.targets(), node) > term) {
          return true;
        }
        earlierCount += step.targets().size();
      }
    }
    return false;
  }
}
