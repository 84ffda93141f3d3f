package org.lossmeter.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.attempt.UnrecordedAttempt;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.TrialText;
import org.lossmeter.report.view.RerunCommand;
import org.lossmeter.result.TrialResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Recomputes a trial's result. Writes no file and exits with the verdict's code. */
@Command(name = "analyze", description = "Recomputes a trial's result from its recording.")
final class AnalyzeCommand implements Callable<Integer> {
  enum Format {
    TEXT,
    JSON
  }

  @Parameters(paramLabel = "DIR", description = "A trial directory, or its recording directory.")
  Path directory;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      defaultValue = "text",
      description = "text, or json for the exact bytes of result.json.")
  Format format;

  @Override
  public Integer call() throws IOException {
    Optional<UnrecordedAttempt> unrecorded = UnrecordedAttempt.openDirectory(directory);
    TrialResult result =
        unrecorded.isPresent()
            ? unrecorded.get().analyzeFindings()
            : TrialAnalyzer.analyze(TrialFiles.locateRecording(directory));
    if (format == Format.JSON) {
      try (Writer output = StandardOutput.openWriter()) {
        Json.writeIndented(result.toDocument(), output);
      }
    } else {
      StandardOutput.printText(RerunCommand.insertDirectory(TrialText.format(result), directory));
    }
    return VerdictExitCode.of(result.verdict());
  }
}
