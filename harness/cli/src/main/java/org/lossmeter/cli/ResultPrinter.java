package org.lossmeter.cli;

import java.nio.file.Path;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.view.RerunCommand;
import picocli.CommandLine.Model.CommandSpec;

/** Prints the end of a trial's or a campaign's output. */
final class ResultPrinter {
  private ResultPrinter() {}

  static void printSummary(CommandSpec spec, String summary, Path outputDirectory) {
    Path report = outputDirectory.resolve(TrialFiles.REPORT).toAbsolutePath().normalize();
    spec.commandLine()
        .getOut()
        .printf(
            "%s%n%nReport: %s%n",
            RerunCommand.insertDirectory(summary, outputDirectory).stripTrailing(), report)
        .flush();
  }
}
