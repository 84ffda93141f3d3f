package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.report.campaign.AutoRate;
import org.lossmeter.report.campaign.ContinuedSettings;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.WindowSummary;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.CalibrationRules;
import org.lossmeter.rules.campaign.RowPartRules;

/** Reads what a campaign keeps of an attempt from the attempt's directory. */
public final class AttemptReader {

  private AttemptReader() {}

  /** Analyzes the recording in {@code attemptDirectory} and summarizes it. */
  public static AttemptSummary readSummary(Path campaignDirectory, Path attemptDirectory)
      throws IOException {
    return readSummary(
        campaignDirectory,
        attemptDirectory,
        TrialAnalyzer.analyze(attemptDirectory.resolve(TrialFiles.RECORDING)));
  }

  /**
   * Summarizes {@code result}, which the caller computed from the recording in {@code
   * attemptDirectory}.
   */
  public static AttemptSummary readSummary(
      Path campaignDirectory, Path attemptDirectory, TrialResult result) throws IOException {
    String directory = relativizePath(campaignDirectory, attemptDirectory);
    TrialRecord trial = result.trial();
    if (trial == null) {
      return new AttemptSummary(
          directory,
          null,
          null,
          null,
          null,
          result.verdict(),
          result.reasons(),
          result.reasonDetails(),
          null,
          null,
          null,
          null,
          AttemptEvidence.NONE,
          Diagnosis.NONE,
          List.of());
    }
    Path recordingDirectory = attemptDirectory.resolve(TrialFiles.RECORDING);
    CalibrationOutcome calibration = null;
    if (result.counts() != null && RecordedSettings.isCalibration(trial.settings())) {
      calibration =
          result.legacy() == null
              ? CalibrationRules.compareIdentities(RecordingReader.read(recordingDirectory))
              : result.legacy().details().calibration();
    }
    return createSummary(
        directory,
        result,
        RecordingWriter.computeDigest(Manifest.readText(recordingDirectory)),
        calibration);
  }

  /** Summarizes {@code result} of an attempt that has no recording yet. */
  public static AttemptSummary summarizeUnrecorded(
      Path campaignDirectory, Path attemptDirectory, TrialResult result) {
    return createSummary(relativizePath(campaignDirectory, attemptDirectory), result, null, null);
  }

  private static AttemptSummary createSummary(
      String directory,
      TrialResult result,
      @Nullable String recordingDigest,
      @Nullable CalibrationOutcome calibration) {
    TrialRecord trial = Objects.requireNonNull(result.trial());
    Long measuredRate = AutoRate.findMeasuredRate(trial);
    return new AttemptSummary(
        directory,
        trial.attemptId(),
        trial.buildVersion(),
        RecordedSettings.computeDigest(
            AutoRate.restorePlannedSettings(ContinuedSettings.restorePlannedSettings(trial))),
        recordingDigest,
        result.verdict(),
        result.reasons(),
        result.reasonDetails(),
        result.counts(),
        result.lossBounds(),
        result.lossWindows().stream()
            .map(WindowSummary::of)
            .min(WindowSummary.WORST_FIRST)
            .orElse(null),
        calibration,
        result.legacy() == null
            ? AttemptRules.assessAttempt(result, measuredRate)
            : result.legacy().details().evidence().withMeasuredRate(measuredRate),
        result.diagnosis(),
        RowPartRules.listParts(result));
  }

  static String relativizePath(Path base, Path path) {
    return base.toAbsolutePath()
        .normalize()
        .relativize(path.toAbsolutePath().normalize())
        .toString();
  }
}
