package org.lossmeter.rules.trial;

import java.util.stream.Stream;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Format2Facts;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.StepObservation;

/**
 * The facts that hold for every step of a trial.
 *
 * @param externalManager whether the failover tool is the user's own, and so may be a hook
 * @param detectionMillis {@code failover.detection_timeout}, or 0 if it was not recorded
 */
public record TrialFacts(
    ProcessGraph topology, RoleHistory history, boolean externalManager, long detectionMillis) {
  public static TrialFacts of(TrialRecord trial, Observations observed, RoleHistory history) {
    ProcessGraph topology = observed.topology();
    if (topology == null) {
      topology =
          Format2Facts.describeTopology(
              Stream.concat(trial.placement().keySet().stream(), history.listNodes().stream())
                  .toList());
    }
    return new TrialFacts(
        topology,
        history,
        trial.hasExternalManager(),
        trial.findMillis("/failover/detection_timeout").orElse(0L));
  }

  /** Returns whether {@code node} was the last single primary when {@code step} began. */
  boolean isPrimary(StepObservation step, String node) {
    return history.findLastPrimary(step.startMillis()).stream()
        .anyMatch(primary -> primary.node().equals(node));
  }
}
