package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Path;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.report.campaign.AutoRate;
import org.lossmeter.report.campaign.CalibrationCheck;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.rules.campaign.AttemptEvidence;
import org.lossmeter.rules.campaign.AttemptSummary;
import org.lossmeter.rules.campaign.CalibrationOutcome;
import org.lossmeter.rules.campaign.WindowSummary;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.TrialResult;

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
          AttemptEvidence.NONE);
    }
    Path recordingDirectory = attemptDirectory.resolve(TrialFiles.RECORDING);
    CalibrationOutcome calibration = null;
    if (result.counts() != null && RecordedSettings.isCalibration(trial.settings())) {
      calibration =
          CalibrationCheck.compareIdentities(
              new Classification(RecordingReader.read(recordingDirectory)),
              CalibrationCheck.readPlanted(attemptDirectory.resolve(TrialFiles.LOGS)));
    }
    return new AttemptSummary(
        directory,
        trial.attemptId(),
        trial.buildVersion(),
        RecordedSettings.computeDigest(AutoRate.restorePlannedSettings(trial)),
        RecordingWriter.computeDigest(Manifest.readText(recordingDirectory)),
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
        AttemptEvidence.of(trial, result.reasons(), AutoRate.findMeasuredRate(trial)));
  }

  static String relativizePath(Path base, Path path) {
    return base.toAbsolutePath()
        .normalize()
        .relativize(path.toAbsolutePath().normalize())
        .toString();
  }
}
