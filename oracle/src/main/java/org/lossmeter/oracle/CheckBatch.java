package org.lossmeter.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.lossmeter.oracle.campaign.Scenario;
import org.lossmeter.oracle.campaign.ScenarioRunner;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.Launcher;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The options and the execution of a batch of checks. */
final class CheckBatch {
  /** Runs lossmeter in a new directory and checks the outcome. */
  interface Check {
    CheckReport runCheck(Launcher launcher, Path directory) throws IOException;
  }

  /** {@code name} is the subdirectory, and {@code database} the row in a summary. */
  record Job(String name, String database, Check check) {
    static Job forScenario(String name, Scenario scenario) {
      return new Job(
          name,
          scenario.describeDatabase(),
          (launcher, directory) -> new ScenarioRunner(launcher).runScenario(scenario, directory));
    }
  }

  record JobResult(Path directory, String database, CheckReport report) {}

  @Option(names = "--parallelism", description = "Number of concurrent trials.")
  private int parallelism = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  @Parameters(defaultValue = "./lossmeter", description = "The command that starts lossmeter.")
  private List<String> launcher;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  /** Runs {@code jobs} in order, and reports each on standard error as it ends. */
  List<JobResult> runJobs(List<Job> jobs, Path outputDirectory)
      throws InterruptedException, ExecutionException {
    if (jobs.isEmpty() || parallelism < 1 || Files.exists(outputDirectory)) {
      throw new ParameterException(
          command.commandLine(),
          "The number of trials and --parallelism must be positive, and --output must not exist.");
    }
    ExecutorService executor = Executors.newFixedThreadPool(parallelism);
    List<Future<JobResult>> pendingResults =
        jobs.stream()
            .map(job -> executor.submit(() -> runJob(job, outputDirectory.resolve(job.name()))))
            .toList();
    executor.shutdown();
    List<JobResult> results = new ArrayList<>();
    for (Future<JobResult> result : pendingResults) {
      results.add(result.get());
    }
    return results;
  }

  private JobResult runJob(Job job, Path directory) throws IOException {
    long startNanos = System.nanoTime();
    CheckReport report = job.check().runCheck(new Launcher(launcher), directory);
    System.err.printf(
        "%s (%s, %d s): %s %s, violations %s%n",
        job.name(),
        job.database(),
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
        report.verdict(),
        report.reasons(),
        report.listMessages());
    Path dataDirectory = directory.resolve("trial/data");
    if (report.violations().isEmpty() && Files.exists(dataDirectory)) {
      // lossmeter keeps the servers' files after a loss, which can fill the disk in a long batch.
      try (Stream<Path> paths = Files.walk(dataDirectory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
    return new JobResult(directory, job.database(), report);
  }
}
