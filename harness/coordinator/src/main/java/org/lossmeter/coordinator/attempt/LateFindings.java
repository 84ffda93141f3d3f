package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.TrialReport;
import org.lossmeter.result.TrialResult;

/** Collects what a machine delivers after an attempt's invalid recording was written. */
public final class LateFindings {
  private LateFindings() {}

  /** Returns whether no coordinator saw the attempt end, and it may still commit a recording. */
  public static boolean mayStillCommit(
      Path attemptDirectory, StoredAttempt stored, AttemptAgents agents) {
    return stored.active()
        && stored.committedDigest() == null
        && new AttemptDirectory(attemptDirectory).isUnobserved()
        && !AttemptInfo.of(stored.plan()).hasStoppedLedgerMajority(agents.pollStatuses().values());
  }

  /**
   * Adds the segments on {@code agents}, and the reason for an abort that no coordinator saw, to
   * the recording in {@code attemptDirectory}. Returns the new result if that recording lacked any.
   */
  public static Optional<TrialResult> amendRecording(
      Path attemptDirectory, StoredAttempt stored, AttemptAgents agents) throws IOException {
    AttemptDirectory directory = new AttemptDirectory(attemptDirectory);
    if (directory.hasCommittedRecording()) {
      return Optional.empty();
    }
    Path recordingDirectory = attemptDirectory.resolve(TrialFiles.RECORDING);
    Recording recording = RecordingReader.read(recordingDirectory);
    Invalidity recorded = Objects.requireNonNull(recording.trial().invalidity());
    new SegmentCopier(attemptDirectory, agents).collectSegments(agents.pollStatuses().values());
    Invalidity reason = recorded;
    if (stored.abort() != null && !recorded.beforeFault()) {
      if (directory.readAbort().isEmpty()) {
        reason = stored.abort();
      } else if (directory.isUnobserved()) {
        reason = directory.recordAbort(stored.abort());
      }
    }
    AttemptInfo info = AttemptInfo.of(stored.plan());
    TrialRecord extended =
        directory.createInvalidRecording(info, reason, recording.events()).trial();
    if (Objects.equals(extended.invalidity(), recorded)
        && Objects.equals(extended.observations(), recording.trial().observations())) {
      return Optional.empty();
    }
    directory.writeInvalidRecording(info, reason, recording.events());
    TrialResult result = TrialAnalyzer.analyze(recordingDirectory);
    TrialReport.write(attemptDirectory, result);
    return Optional.of(result);
  }
}
