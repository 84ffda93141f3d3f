package org.lossmeter.recording;

import java.util.List;
import org.lossmeter.recording.observation.StepObservation;

/**
 * The observed effect of one fault step.
 *
 * @param effective false if the step missed; one such step of the fault rules out zero loss
 */
public record StepEvidence(
    String step, String action, List<String> targets, boolean effective, String detail) {
  public StepEvidence {
    targets = List.copyOf(targets);
  }

  public static StepEvidence of(StepObservation step, boolean effective, String detail) {
    return new StepEvidence(step.name(), step.action(), step.targets(), effective, detail);
  }

  /** Describes a step that had {@code count} effects, and none on {@code missed}. */
  public static StepEvidence of(
      StepObservation step, boolean effective, long count, List<String> missed) {
    String unit = step.properties().evidence().getUnit();
    return of(
        step,
        effective,
        unit + ": " + count + (missed.isEmpty() ? "" : ", none for " + String.join(", ", missed)));
  }
}
