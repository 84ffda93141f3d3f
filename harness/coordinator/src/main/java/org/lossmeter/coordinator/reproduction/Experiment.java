package org.lossmeter.coordinator.reproduction;

import java.io.IOException;
import java.util.List;
import org.lossmeter.settings.StepList;

/** Runs the trials of a {@link StepSearch}. */
interface Experiment {
  /** Returns whether a trial accepts {@code steps}. */
  boolean isValid(StepList steps);

  /** Returns whether {@code trialCount} further trials probably end in the search's time. */
  boolean hasTimeFor(int trialCount);

  /** Runs {@code trialCount} trials of each candidate. The results have the candidates' order. */
  List<Measurement> measureCandidates(String purpose, List<StepList> candidates, int trialCount)
      throws IOException, InterruptedException;
}
