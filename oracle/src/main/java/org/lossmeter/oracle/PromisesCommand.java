package org.lossmeter.oracle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.oracle.campaign.DisturbedCampaign;
import org.lossmeter.oracle.campaign.LosingCampaign;
import org.lossmeter.oracle.campaign.Suite;
import org.lossmeter.oracle.check.Promise;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "promises",
    description =
        "Checks every documented promise under faults, and prints a line for each. Exits with 1 unless all were exercised and held.")
final class PromisesCommand implements Callable<Integer> {
  /** Trials per suite. Long ones start first, and those that measure a delay run last. */
  private static final List<Map.Entry<Suite, Integer>> TRIAL_COUNTS =
      List.of(
          Map.entry(Suite.SERVER_ROUNDS, 4),
          Map.entry(Suite.ROUNDS, 4),
          Map.entry(Suite.LEDGER_MACHINE, 4),
          Map.entry(Suite.STALE_PRIMARY, 5),
          Map.entry(Suite.OPERATOR, 4),
          Map.entry(Suite.HIDDEN_LOSS, 7),
          Map.entry(Suite.ROLLING_RESTART, 1),
          Map.entry(Suite.CALIBRATION, 1),
          Map.entry(Suite.MAJORITY_LOSS, 6),
          Map.entry(Suite.OLD_DISK, 6),
          Map.entry(Suite.GENERATED, 15),
          Map.entry(Suite.RANDOM, 4),
          Map.entry(Suite.SIMULTANEOUS, 3),
          Map.entry(Suite.UNRECORDED_ACKS, 2),
          Map.entry(Suite.MARKERS, 2),
          Map.entry(Suite.TWO_OUTAGES, 1),
          Map.entry(Suite.SLOW_LEDGER, 1),
          Map.entry(Suite.MISSING_MARKS, 1),
          Map.entry(Suite.WORKER_KILL, 1));

  @Option(names = "--seed", description = "Seed of each suite's first trial.")
  private long firstSeed = 1;

  @Option(names = "--output", description = "New directory, for one subdirectory per run.")
  private Path outputDirectory = Path.of("out", "promises-" + System.currentTimeMillis());

  @Option(
      names = "--only",
      paramLabel = "REGEX",
      description = "Selects the runs whose name contains a match.")
  private Pattern namePattern = Pattern.compile("");

  @Mixin private CheckBatch batch;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<CheckBatch.JobResult> results = batch.runJobs(planJobs(), outputDirectory);
    CampaignSummary.summarizeResults(results).writeFile(outputDirectory);
    List<PromiseResult> promises =
        Stream.of(Promise.values())
            .map(promise -> PromiseResult.evaluatePromise(promise, results))
            .toList();
    promises.forEach(promise -> System.out.println(promise.formatLine()));
    return promises.stream().allMatch(PromiseResult::hasPassed) ? 0 : 1;
  }

  private List<CheckBatch.Job> planJobs() {
    List<CheckBatch.Job> jobs = new ArrayList<>();
    for (LosingCampaign campaign : LosingCampaign.values()) {
      jobs.add(
          new CheckBatch.Job(
              campaign.name().toLowerCase(Locale.ROOT), "builtin", campaign::runCampaign));
    }
    for (DisturbedCampaign.Disturbance disturbance : DisturbedCampaign.Disturbance.values()) {
      jobs.add(
          new CheckBatch.Job(
              disturbance.name().toLowerCase(Locale.ROOT),
              "builtin",
              (launcher, directory) ->
                  new DisturbedCampaign(disturbance, firstSeed, launcher, directory)
                      .runCampaign()));
    }
    for (Map.Entry<Suite, Integer> entry : TRIAL_COUNTS) {
      Suite suite = entry.getKey();
      for (long seed = firstSeed; seed < firstSeed + entry.getValue(); seed++) {
        jobs.add(
            CheckBatch.Job.forScenario(
                suite.name().toLowerCase(Locale.ROOT) + "-" + seed, suite.createScenario(seed)));
      }
    }
    return jobs.stream().filter(job -> namePattern.matcher(job.name()).find()).toList();
  }
}
