package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.CampaignRun;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.campaign.CampaignGoal;
import org.lossmeter.coordinator.campaign.CampaignIdentity;
import org.lossmeter.coordinator.campaign.CampaignLimits;
import org.lossmeter.coordinator.campaign.CampaignRequest;
import org.lossmeter.coordinator.fleet.FleetReplicationResolver;
import org.lossmeter.coordinator.status.CampaignAlerts;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.CampaignText;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.LocalConfiguration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "campaign",
    description = "Runs profiles x faults x repeats, as many trials at once as the machines allow.")
final class CampaignCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The campaign in YAML.")
  Path campaignFile;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "A new or empty directory for the results. Required unless --dry-run is set.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--resume",
      description = "Continue the campaign in DIR, or start one if DIR is empty.")
  boolean resume;

  @Option(
      names = "--id",
      paramLabel = "NAME",
      description =
          "Create or continue the campaign NAME, or rebuild it from the agents if DIR is empty.")
  @Nullable String campaignId;

  @Option(
      names = "--deadline",
      paramLabel = "DURATION",
      description = "Stop with a partial result after this time, such as 8h.")
  @Nullable Duration deadline;

  @Option(
      names = "--parallel",
      paramLabel = "COUNT",
      showDefaultValue = Visibility.NEVER,
      description = "Run at most this many trials at once. Default: as many as fit.")
  int maxParallel = Integer.MAX_VALUE;

  @Option(
      names = "--until-answer",
      description =
          "Instead of the file's repeats, run the trials that each profile lacks for a yes or a no.")
  boolean untilAnswer;

  @Option(names = "--dry-run", description = "Print the cores, disk and hours needed; run nothing.")
  boolean dryRun;

  @Mixin AnswerOptionsMixin answerOptions;
  @Mixin MonitoringOptionsMixin monitoringOptions;

  @Mixin RunOptionsMixin runOptions;

  /** Null until the campaign has ended. */
  private @Nullable CampaignResult result;

  @Override
  public Integer call() throws IOException, InterruptedException {
    runOptions.loadAdapterJars();
    runOptions.inventory.runsLocalHooks = monitoringOptions.hasHook();
    if (outputDirectory == null && !dryRun) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--output=DIR'");
    }
    CampaignRequest request =
        new CampaignRequest(campaignId, resume, answerOptions.excludedIds, /* sizingCores= */ null);
    Path directory = Objects.requireNonNullElse(outputDirectory, Path.of("."));
    Consumer<String> log = spec.commandLine().getErr()::println;
    CampaignAlerts alerts =
        monitoringOptions.createAlerts(
            directory, LocalConfiguration.load(runOptions.localConfigurationFile), log);
    if (dryRun) {
      FleetReplicationResolver resolver = runOptions.createReplicationResolver();
      createRun(resolver, directory, new Cancellation())
          .estimateCampaign()
          .forEach(spec.commandLine().getOut()::println);
      resolver.formatMissingInputs().forEach(spec.commandLine().getOut()::println);
      return ExitCode.OK;
    }
    return ShutdownGuard.runCommand(
        cancellation -> {
          CampaignRun run =
              createRun(runOptions.createReplicationResolver(), directory, cancellation);
          monitoringOptions.startMetricsServer(directory, log);
          alerts.startPolling();
          result =
              run.runCampaign(
                  runOptions.inventory.inventoryFile == null
                      ? request.withSizingCores(findSizingCores())
                      : request);
          ResultPrinter.printSummary(spec, CampaignText.format(result), directory);
          return answerOptions.decideRecentExitCode(result, Instant.now());
        },
        exitCode -> alerts.reportEnd(exitCode, result));
  }

  /** A continued campaign keeps its load, whatever cores the machine has now. */
  private int findSizingCores() throws IOException {
    Optional<CampaignIdentity> identity =
        outputDirectory == null ? Optional.empty() : CampaignIdentity.readFrom(outputDirectory);
    return identity.map(CampaignIdentity::sizingCores).orElse(runOptions.getSizingCores());
  }

  private CampaignRun createRun(
      FleetReplicationResolver resolver, Path directory, Cancellation cancellation)
      throws IOException {
    return new CampaignRun(
        CampaignLoader.load(campaignFile, findSizingCores(), resolver),
        runOptions.createOptions(directory, cancellation, spec.commandLine().getErr()),
        new CampaignLimits(maxParallel, deadline),
        new CampaignGoal(untilAnswer, answerOptions.parseBound()));
  }
}
