package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.lossmeter.recording.Recording;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.InvalidityRules;

/** An attempt that has only its segments, because it still runs or its coordinator was killed. */
public record UnrecordedAttempt(AttemptDirectory files, AttemptInfo info) {
  /** Returns empty if {@code directory} has a recording, or is no attempt's. */
  public static Optional<UnrecordedAttempt> openDirectory(Path directory) throws IOException {
    return TrialFiles.hasOutcome(directory)
        ? Optional.empty()
        : AttemptInfo.readFrom(directory)
            .map(info -> new UnrecordedAttempt(new AttemptDirectory(directory), info));
  }

  public TrialResult analyzeFindings() throws IOException {
    return files.analyzeFindings(info);
  }

  /** Returns the invalid recording that the segments give, and writes no file. */
  public Recording createRecording() throws IOException {
    return files.createInvalidRecording(
        info, files.readAbort().orElse(InvalidityRules.UNFINISHED), List.of());
  }
}
