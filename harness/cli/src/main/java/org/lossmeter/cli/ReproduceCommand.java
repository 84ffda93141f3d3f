package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.campaign.CampaignLimits;
import org.lossmeter.coordinator.reproduction.Reproduction;
import org.lossmeter.coordinator.reproduction.ReproductionRequest;
import org.lossmeter.coordinator.reproduction.ReproductionRun;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "reproduce",
    description = {
      "Reduces a losing round to a short trial file, and tests a fix against it.",
      "Exits with 3 if writes are still lost, with 0 if the fix is accepted, and otherwise with 5."
    })
final class ReproduceCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "DIR",
      description =
          "A trial or a campaign with a loss, or an earlier --output, whose steps are kept.")
  Path directory;

  @Option(
      names = "--round",
      paramLabel = "NUMBER",
      description = "The trial's round. Default: the one with the largest loss.")
  @Nullable Integer roundNumber;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "A setting of the fix, such as replication.mode=semi-sync.")
  List<String> overrides = new ArrayList<>();

  @Option(
      names = "--unset",
      paramLabel = "KEY",
      showDefaultValue = Visibility.NEVER,
      description = "A setting that the fix returns to its default.")
  List<String> unsetNames = new ArrayList<>();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "A new or empty directory for the results. Default: the next out/reproduction-N.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--deadline",
      paramLabel = "DURATION",
      description = "End the search in time to finish by then, such as 10m.")
  @Nullable Duration deadline;

  @Option(
      names = "--parallel",
      paramLabel = "COUNT",
      showDefaultValue = Visibility.NEVER,
      description = "Run at most this many trials at once. Default: as many as fit.")
  int maxParallel = Integer.MAX_VALUE;

  @Mixin RunOptionsMixin runOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    runOptions.loadAdapterJars();
    return ShutdownGuard.runCommand(this::runReproduction);
  }

  private int runReproduction(Cancellation cancellation) throws IOException, InterruptedException {
    Path output =
        outputDirectory == null
            ? RunOptionsMixin.findUnusedDirectory("reproduction")
            : outputDirectory;
    Reproduction reproduction =
        new ReproductionRun(
                new ReproductionRequest(directory, roundNumber, overrides, unsetNames),
                runOptions.createOptions(output, cancellation, spec.commandLine().getErr()),
                new CampaignLimits(maxParallel, deadline),
                runOptions.getSizingCores(),
                runOptions.createReplicationResolver())
            .runReproduction();
    spec.commandLine()
        .getOut()
        .printf(
            "%s%nTrial file: %s%n",
            reproduction.formatText(),
            output.resolve(Reproduction.TRIAL_FILE_NAME).toAbsolutePath().normalize())
        .flush();
    return VerdictExitCode.of(reproduction.selectVerdict());
  }
}
