package org.lossmeter.recording;

import java.util.List;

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
}
