package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.Sha256;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * The comparison of one {@code result.json} with the result that its recording gives.
 *
 * @param correction how an intact result of an earlier format differs from the current one
 */
record ResultCheck(Optional<String> problem, Optional<String> correction) {

  static ResultCheck compareResult(Path resultFile, Path recordingDirectory, TrialResult result)
      throws IOException {
    TrialRecord trial = result.trial();
    if (trial == null) {
      return ofProblem("the recording is damaged: " + result.reasonDetails().get(0));
    }
    if (!Files.exists(resultFile)) {
      return ofProblem("result.json is missing");
    }
    if (Sha256.computeHex(resultFile).equals(Sha256.computeHex(result::writeJson))) {
      return ofIntact(Optional.empty());
    }
    if (trial.hasFormat1()
        && Format1Migration.matchesPublishedResult(
            resultFile, RecordingReader.read(recordingDirectory), result)) {
      return ofIntact(describeFormat1Correction(result.counts()));
    }
    Optional<EarlierResult> published =
        !trial.hasFormat1() && trial.formatVersion() < TrialRecord.FORMAT_VERSION
            ? EarlierResult.readIfIntact(resultFile, recordingDirectory, result)
            : Optional.empty();
    return published
        .map(document -> ofIntact(document.describeCorrection()))
        .orElseGet(() -> ofProblem("result.json differs from the result that the recording gives"));
  }

  private static ResultCheck ofProblem(String problem) {
    return new ResultCheck(Optional.of(problem), Optional.empty());
  }

  private static ResultCheck ofIntact(Optional<String> correction) {
    return new ResultCheck(Optional.empty(), correction);
  }

  /** Describes how {@code counts} differ from those that format 1 published. */
  private static Optional<String> describeFormat1Correction(@Nullable Counts counts) {
    if (counts == null || counts.countLogOnly() == 0) {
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
