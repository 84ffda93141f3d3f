package org.lossmeter.oracle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.ClusterObservation;
import org.lossmeter.oracle.check.ClusterWatcher;
import org.lossmeter.oracle.check.Launcher;
import org.lossmeter.oracle.check.TrialChecker;
import org.lossmeter.oracle.check.TrialFiles;
import org.lossmeter.oracle.check.WireHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Compares a trial that runs with --hold with its tap files and its primary.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:No violation",
      "1:Violation or error",
      "4:Invalid trial; nothing to compare"
    })
final class CheckCommand implements Callable<Integer> {
  @Parameters(index = "0", description = "The trial's output directory.")
  private Path trialDirectory;

  @Parameters(index = "1..*", arity = "1..*", description = "The file of every tap.")
  private List<Path> tapFiles;

  @Option(names = "--lossmeter", description = "The lossmeter launcher.")
  private String launcher = "./lossmeter";

  @Override
  public Integer call() throws Exception {
    TrialFiles files = new TrialFiles(trialDirectory);
    TrialChecker checker =
        new TrialChecker(
            files, new Launcher(List.of(launcher)), WireHistory.readFiles(tapFiles, files));
    return printReport(
        checker.checkTrial(() -> observeCluster(files), Optional.empty(), List.of()));
  }

  private static ClusterObservation observeCluster(TrialFiles files)
      throws IOException, InterruptedException {
    try (ClusterWatcher watcher = new ClusterWatcher(files)) {
      watcher.startWatching(
          files.readJson("recording/trial.json").requiredAt("/settings/database/type").asText());
      return watcher.awaitSettledCluster();
    }
  }

  /** Prints {@code report} and returns the exit code. */
  static int printReport(CheckReport report) {
    System.out.println(OracleJson.MAPPER.valueToTree(report).toPrettyString());
    if (!report.violations().isEmpty()) {
      return 1;
    }
    return report.verdict().equals("invalid") ? 4 : 0;
  }
}
