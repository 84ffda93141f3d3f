package org.lossmeter.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.CampaignRun;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.campaign.CampaignGoal;
import org.lossmeter.coordinator.campaign.CampaignLimits;
import org.lossmeter.coordinator.campaign.CampaignRequest;
import org.lossmeter.coordinator.campaign.StateDirectory;
import org.lossmeter.coordinator.fleet.FleetOptions;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.CampaignText;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.CampaignSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = {
      "Runs one fault against async, safe semi-sync and MySQL-like semi-sync.",
      "Exits with 0 if safe semi-sync loses nothing and the other two lose writes."
    })
final class DemoCommand implements Callable<Integer> {
  private static final String CAMPAIGN_RESOURCE = "demo.yaml";
  private static final int RATE_PER_CORE = 1_000;
  private static final int MAX_RATE = 20_000;
  private static final String INTRODUCTION =
      """
      Running three trials of about 25 s each. Each cuts a loaded primary off from its replicas, and
      looks for every acknowledged write on the new primary. Safe semi-sync is under test and must
      lose nothing. Async and MySQL-like semi-sync are controls and must lose writes.""";

  @Spec CommandSpec spec;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "A new or empty directory for the results. Default: the next out/demo-N.")
  @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return ShutdownGuard.runCommand(
        cancellation -> {
          // The demo's losses are staged, so it shares no findings with this account's campaigns.
          Closeable stateDirectory = StateDirectory.useTemporaryDirectory();
          try (stateDirectory) {
            return runDemo(cancellation);
          }
        });
  }

  private int runDemo(Cancellation cancellation) throws IOException, InterruptedException {
    Path directory =
        outputDirectory == null ? RunOptionsMixin.findUnusedDirectory("demo") : outputDirectory;
    spec.commandLine().getErr().println(INTRODUCTION);
    RunOptions options =
        new RunOptions(
            directory,
            new FleetOptions(List.of(), null, null),
            /* keepData= */ false,
            /* dataBudgetBytes= */ 0,
            cancellation,
            spec.commandLine().getErr()::println);
    CampaignResult result =
        new CampaignRun(loadCampaign(), options, CampaignLimits.NONE, CampaignGoal.DEFAULT)
            .runCampaign(
                new CampaignRequest(
                    /* campaignId= */ null,
                    /* resume= */ false,
                    List.of(),
                    /* sizingCores= */ null));
    ResultPrinter.printSummary(spec, CampaignText.format(result), directory);
    return VerdictExitCode.of(result.verdict());
  }

  private static CampaignSettings loadCampaign() throws IOException {
    int cores = Runtime.getRuntime().availableProcessors();
    try (InputStream input = DemoCommand.class.getResourceAsStream(CAMPAIGN_RESOURCE)) {
      String template = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      return CampaignLoader.loadText(
          CAMPAIGN_RESOURCE, template.formatted(Math.min(cores * RATE_PER_CORE, MAX_RATE)), cores);
    }
  }
}
