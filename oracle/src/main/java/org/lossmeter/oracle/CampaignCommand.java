package org.lossmeter.oracle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.lossmeter.oracle.campaign.Suite;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "campaign",
    description =
        "Runs and checks seeded trials. Exits with 1 after a violation, or if under 95%% of the trials that keep a ledger majority have counts.")
final class CampaignCommand implements Callable<Integer> {
  private static final double MIN_COUNTED_SHARE = 0.95;

  @Option(names = "--suite", description = "One of ${COMPLETION-CANDIDATES}.")
  private Suite suite = Suite.RANDOM;

  @Option(names = "--seed", description = "Seed of the first trial. Each further trial adds 1.")
  private long firstSeed = 1;

  @Option(names = "--trials", description = "Number of trials.")
  private int trialCount = 12;

  @Option(
      names = "--output",
      required = true,
      description = "New directory, for summary.json and one subdirectory per seed.")
  private Path outputDirectory;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every trial.")
  private Map<String, String> settings = new TreeMap<>();

  @Mixin private CheckBatch batch;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<CheckBatch.Job> jobs =
        LongStream.range(firstSeed, firstSeed + trialCount)
            .mapToObj(
                seed ->
                    CheckBatch.Job.forScenario(
                        "seed-" + seed, suite.createScenario(seed).applyOverrides(settings)))
            .toList();
    CampaignSummary summary =
        CampaignSummary.summarizeResults(batch.runJobs(jobs, outputDirectory));
    System.out.println(summary.writeFile(outputDirectory));
    System.out.println(summary.formatHeadline());
    return summary.violations().isEmpty()
            && (suite == Suite.MAJORITY_LOSS
                || summary.trialsWithCounts() >= MIN_COUNTED_SHARE * trialCount)
        ? 0
        : 1;
  }
}
