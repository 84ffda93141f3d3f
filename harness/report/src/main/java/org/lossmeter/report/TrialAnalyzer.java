package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.report.diagnosis.TrialDiagnosis;
import org.lossmeter.report.view.CauseView;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.legacy.LegacyImporter;
import org.lossmeter.rules.trial.Reconciler;

/** Computes a trial's result from the files of its recording. */
public final class TrialAnalyzer {
  private TrialAnalyzer() {}

  /**
   * Reads and reconciles a recording. A damaged one gives an invalid result.
   *
   * @throws IOException if a file exists but cannot be read, which says nothing about the trial
   */
  public static TrialResult analyze(Path recordingDirectory) throws IOException {
    try {
      Optional<LegacyImporter> importer = LegacyImporter.openRecording(recordingDirectory);
      return importer.isPresent()
          ? importer.get().importResult()
          : analyze(RecordingReader.read(recordingDirectory));
    } catch (DamagedRecordingException e) {
      return TrialResult.createInvalid(e.toInvalidity(), null);
    }
  }

  public static TrialResult analyze(Recording recording) {
    TrialResult result = Reconciler.reconcile(recording);
    Diagnosis diagnosis = TrialDiagnosis.diagnoseTrial(recording, result);
    return result.withDiagnosis(
        diagnosis.explanations().stream().map(CauseView::summarizeExplanation).toList(), diagnosis);
  }
}
