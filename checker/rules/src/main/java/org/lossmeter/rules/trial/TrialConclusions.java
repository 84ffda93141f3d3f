package org.lossmeter.rules.trial;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;

/** Derives what the {@code trial} of a result has in addition to the recording's. */
public final class TrialConclusions {
  private TrialConclusions() {}

  /** Returns the trial with the summaries of its observations, and the cause of a failed read. */
  public static TrialRecord deriveTrial(Recording recording) {
    TrialRecord trial = recording.trial();
    Observations observed = trial.observations();
    if (observed == null) {
      return trial;
    }
    Invalidity invalidity = trial.invalidity();
    if (invalidity != null) {
      Invalidity attributed =
          trial.hasFailedFinalRead()
              ? ManagerFailureRule.attributeFailure(
                  HarnessFailureRules.attributeReadFailure(trial, invalidity), recording.events())
              : invalidity;
      // A controller that aborts may know of failures that its last segment lacks.
      List<Integer> disturbedRounds =
          Stream.of(invalidity, HarnessFailureRules.of(trial).addDisturbedRounds(invalidity))
              .flatMap(source -> source.disturbedRounds().stream())
              .distinct()
              .sorted()
              .toList();
      trial = trial.withInvalidity(attributed.withDisturbedRounds(disturbedRounds));
    }
    return EvidenceSummaries.addSummaries(trial, observed);
  }
}
