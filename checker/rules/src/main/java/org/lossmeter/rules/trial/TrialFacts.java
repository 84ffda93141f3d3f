package org.lossmeter.rules.trial;

import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.StepObservation;

/**
 * The facts that hold for every step of a trial.
 *
 * @param externalManager whether the failover tool is the user's own, and so may be a hook
 */
public record TrialFacts(ProcessGraph topology, RoleHistory history, boolean externalManager) {
  public static TrialFacts of(TrialRecord trial, Observations observed, RoleHistory history) {
    return new TrialFacts(observed.topology(), history, trial.hasExternalManager());
  }

  /** Returns whether {@code node} was the last single primary when {@code step} began. */
  boolean isPrimary(StepObservation step, String node) {
    return history.findLastPrimary(step.startMillis()).stream()
        .anyMatch(primary -> primary.node().equals(node));
  }
}
