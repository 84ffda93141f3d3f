package org.lossmeter.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.attempt.UnrecordedAttempt;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.WriteListing;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.legacy.LegacyImporter;
import org.lossmeter.rules.trial.VerdictRules;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Lists a trial's writes by identity. An invalid trial has only the writes that its rounds found
 * lost.
 */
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
    Optional<UnrecordedAttempt> unrecorded = UnrecordedAttempt.openDirectory(directory);
    if (unrecorded.isPresent()) {
      return listWrites(unrecorded.get().createRecording(), /* importer= */ null);
    }
    Path recordingDirectory = TrialFiles.locateRecording(directory);
    LegacyImporter importer;
    Recording recording;
    try {
      importer = LegacyImporter.openRecording(recordingDirectory).orElse(null);
      recording =
          importer == null
              ? RecordingReader.read(recordingDirectory)
              : importer.getRecount().getTables();
    } catch (DamagedRecordingException e) {
      return reportInvalidity(e.toInvalidity());
    }
    return listWrites(recording, importer);
  }

  private int listWrites(Recording recording, @Nullable LegacyImporter importer)
      throws IOException {
    Optional<Invalidity> invalidity = VerdictRules.findInvalidity(recording.trial());
    if (invalidity.isPresent()) {
      if (selection == WriteListing.Selection.LOST && importer != null) {
        listRoundLoss(importer.importResult().roundFindings());
      } else if (selection == WriteListing.Selection.LOST) {
        try (Writer output = StandardOutput.openWriter()) {
          WriteListing.writeRoundLoss(recording, round, output);
        }
      }
      return reportInvalidity(invalidity.get());
    }
    try (Writer output = StandardOutput.openWriter()) {
      if (importer == null) {
        WriteListing.writeCsv(recording, selection, round, output);
      } else {
        WriteListing.writeCsv(importer.getRecount(), selection, round, output);
      }
    }
    return ExitCode.OK;
  }

  /** An earlier format stored only the first ranges of each round's lost writes. */
  private void listRoundLoss(List<RoundFindings> findings) throws IOException {
    List<RoundFindings> losing =
        findings.stream()
            .filter(
                found ->
                    found.lossBounds().lower() > 0 && (round == null || round == found.number()))
            .toList();
    if (losing.isEmpty()) {
      return;
    }
    try (Writer output = StandardOutput.openWriter()) {
      WriteListing.writeCsv(losing, output);
    }
    System.err.printf(
        Locale.ROOT,
        "lossmeter: listed %,d of the %,d writes that the rounds found lost%n",
        losing.stream()
            .flatMap(found -> found.lostWrites().stream())
            .mapToLong(IdentityRange::countWrites)
            .sum(),
        RoundFindings.sumLossBounds(losing).lower());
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
