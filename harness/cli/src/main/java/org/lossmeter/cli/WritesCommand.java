package org.lossmeter.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.WriteListing;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists a trial's writes by identity. An invalid trial has no classes, so it gives no output. */
@Command(
    name = "writes",
    description = "Lists a trial's lost, indeterminate or present writes as CSV.")
final class WritesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A trial directory, or its recording directory.")
  Path directory;

  @Option(
      names = "--class",
      paramLabel = "CLASS",
      defaultValue = "lost",
      description =
          "lost, indeterminate, present, or log_only: the indeterminate writes that are in the log.")
  WriteListing.Selection selection;

  @Option(
      names = "--round",
      paramLabel = "N",
      description = "Lists only the writes of round N, counted from 1.")
  @Nullable Integer round;

  @Override
  public Integer call() throws IOException {
    Recording recording;
    try {
      recording = RecordingReader.read(TrialFiles.locateRecording(directory));
    } catch (DamagedRecordingException e) {
      return reportInvalidity(e.toInvalidity());
    }
    Optional<Invalidity> invalidity = VerdictRules.findInvalidity(recording.trial());
    if (invalidity.isPresent()) {
      return reportInvalidity(invalidity.get());
    }
    try (Writer output = StandardOutput.openWriter()) {
      WriteListing.writeCsv(recording, selection, round, output);
    }
    return ExitCode.OK;
  }

  private static int reportInvalidity(Invalidity invalidity) {
    System.err.println(
        "lossmeter: the trial is invalid ("
            + invalidity.reason().getLabel()
            + "): "
            + invalidity.detail());
    return VerdictExitCode.of(Verdict.INVALID);
  }
}
