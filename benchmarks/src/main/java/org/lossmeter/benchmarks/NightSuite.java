package org.lossmeter.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.lossmeter.report.CampaignFiles;

/** Times the commands that read finished trials, on nights of 300 copies of a real trial. */
final class NightSuite {
  /** The exit codes of the verdicts zero_loss, loss and inconclusive. */
  private static final Set<Integer> EXPECTED_EXIT_CODES = Set.of(0, 3, 5);

  private final BenchmarkOptions options;
  private final Figures figures;
  private final Workspace workspace;

  private NightSuite(BenchmarkOptions options, Figures figures, Workspace workspace) {
    this.options = options;
    this.figures = figures;
    this.workspace = workspace;
  }

  static void runRound(BenchmarkOptions options, Figures figures)
      throws IOException, InterruptedException {
    try (Workspace workspace = options.createWorkspace()) {
      new NightSuite(options, figures, workspace).timeCommands();
    }
  }

  private void timeCommands() throws IOException, InterruptedException {
    Path campaignFile = workspace.resolvePath("night.json");
    ClonedNight clones = new ClonedNight(options.trialDirectory, campaignFile);
    Path night = workspace.resolvePath("night-1");
    List<Path> attempts = clones.writeNight(night, 1);
    Path last = attempts.get(attempts.size() - 1);
    timeCommand("analyze, one trial", List.of("analyze", last));
    timeCommand("writes, one round", List.of("writes", last, "--class=indeterminate", "--round=1"));
    timeCommand("verify, one trial", List.of("verify", last));
    timeCommand("status, one night", List.of("status", night));
    timeCommand("verify, one night", List.of("verify", night));
    List<Object> report = new ArrayList<>(List.of("report", night));
    timeCommand("report as text, one night", report);
    report.add("--output=" + workspace.resolvePath("report"));
    timeCommand("report in every format, one night", report);
    for (int number = 2; number <= options.nightCount; number++) {
      Path next = workspace.resolvePath("night-" + number);
      clones.writeNight(next, number);
      report.add(1, next);
    }
    if (options.nightCount > 1) {
      timeCommand(
          "compare, two nights", List.of("compare", night, workspace.resolvePath("night-2")));
      timeCommand("report in every format, " + options.nightCount + " nights", report);
    }
    FileUtils.deleteDirectory(last.toFile());
    Files.delete(night.resolve(CampaignFiles.CAMPAIGN_JSON));
    timeResume("resume", campaignFile, night);
    // One coordinator then analyzes every recording, as it does during a night.
    for (Path attempt : attempts) {
      Files.deleteIfExists(attempt.resolve("summary.json"));
    }
    timeResume("resume without summaries", campaignFile, night);
  }

  private void timeCommand(String name, List<?> arguments)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (!EXPECTED_EXIT_CODES.contains(startCommand(name, arguments).waitFor())) {
      workspace.awaitSuccess(name);
    }
    figures.addValue(name + " (s)", (System.nanoTime() - startNanos) / 1e9);
  }

  private void timeResume(String name, Path campaignFile, Path night)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Process coordinator =
        startCommand(name, List.of("campaign", campaignFile, "--output", night, "--resume"));
    workspace.awaitOutput(name, "299 of 300 trials finished, 1 running");
    figures.addValue(
        name + ", until the last trial starts (s)", (System.nanoTime() - startNanos) / 1e9);
    figures.addValue(
        name + ", peak memory of the coordinator (MiB)", readPeakMebibytes(coordinator));
    coordinator.destroy();
    coordinator.waitFor();
  }

  private Process startCommand(String name, List<?> arguments) throws IOException {
    return workspace.startProcess(
        name, Stream.concat(Stream.of(options.launcher), arguments.stream()).toList());
  }

  private static double readPeakMebibytes(Process process) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
            .filter(line -> line.startsWith("VmHWM:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum()
        / 1024.0;
  }
}
