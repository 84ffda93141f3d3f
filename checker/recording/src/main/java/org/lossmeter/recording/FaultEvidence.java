package org.lossmeter.recording;

import java.util.List;

/**
 * What was injected, and whether it took effect.
 *
 * @param completed false if the fault was interrupted before its last step
 * @param unplannedDatabaseFaults descriptions of database failures that no step caused
 * @param harnessSteps steps aimed at the harness; they do not affect the verdict
 */
public record FaultEvidence(
    boolean completed,
    List<StepEvidence> steps,
    List<String> unplannedDatabaseFaults,
    List<StepEvidence> harnessSteps) {
  public FaultEvidence {
    steps = List.copyOf(steps);
    unplannedDatabaseFaults = List.copyOf(unplannedDatabaseFaults);
    harnessSteps = List.copyOf(harnessSteps);
  }
}
