package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.Sha256;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.VerdictRules;

/** Compares one {@code result.json} with the result that its recording gives. */
final class ResultCheck {
  private ResultCheck() {}

  static Optional<String> findProblem(Path resultFile, Path recordingDirectory, TrialResult result)
      throws IOException {
    if (result.trial() == null) {
      return Optional.of("the recording is damaged: " + result.reasonDetails().get(0));
    }
    if (!Files.exists(resultFile)) {
      return Optional.of("result.json is missing");
    }
    boolean matches =
        Sha256.computeHex(resultFile).equals(Sha256.computeHex(result::writeJson))
            || (result.trial().hasFormat1()
                && Format1Migration.matchesPublishedResult(
                    resultFile, RecordingReader.read(recordingDirectory), result));
    return matches
        ? Optional.empty()
        : Optional.of("result.json differs from the result that the recording gives");
  }

  /** Describes how the counts of {@code result} differ from those that format 1 published. */
  static Optional<String> describeCorrection(TrialResult result) {
    Counts counts = result.counts();
    if (result.trial() == null
        || !result.trial().hasFormat1()
        || counts == null
        || counts.countLogOnly() == 0) {
      return Optional.empty();
    }
    LossBounds published =
        VerdictRules.computeLossBounds(Format1Migration.computePublishedCounts(counts));
    LossBounds corrected = VerdictRules.computeLossBounds(counts);
    return Optional.of(
        String.format(
            Locale.ROOT,
            "format 1 counted %s as present instead of indeterminate; with this correction acknowledged_log_only is %,d and the loss bounds are %,d to %,d (published: %,d to %,d)",
            Numbers.formatCount(counts.countLogOnly(), "log-only write"),
            counts.acknowledgedLogOnly(),
            corrected.lower(),
            corrected.upper(),
            published.lower(),
            published.upper()));
  }
}
