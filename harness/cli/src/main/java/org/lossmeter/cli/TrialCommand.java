package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.DryRun;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.TrialRun;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.fleet.FleetReplicationResolver;
import org.lossmeter.report.TrialText;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "trial", description = "Runs one failover trial and prints its verdict.")
final class TrialCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "Trial settings in YAML.")
  @Nullable Path settingsFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      showDefaultValue = Visibility.NEVER,
      description =
          "Override a setting, such as replication.mode=async. For all settings and their defaults, see docs/configuration.md.")
  List<String> overrides = new ArrayList<>();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "A new or empty directory for the results. Required unless --dry-run is given.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--dry-run",
      description = "Check the settings, and print the cores, disk and time needed; run nothing.")
  boolean dryRun;

  @Option(
      names = "--hold",
      description = "Keep the cluster up after result.json is written, until SIGINT or SIGTERM.")
  boolean hold;

  @Mixin RunOptionsMixin runOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    runOptions.loadAdapterJars();
    if (outputDirectory == null && !dryRun) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--output=DIR'");
    }
    Path directory = Objects.requireNonNullElse(outputDirectory, Path.of("."));
    FleetReplicationResolver resolver = runOptions.createReplicationResolver();
    TrialSettings settings =
        SettingsLoader.load(settingsFile, overrides, runOptions.getSizingCores(), resolver);
    if (dryRun) {
      RunOptions options =
          runOptions.createOptions(directory, new Cancellation(), spec.commandLine().getErr());
      DryRun.describeTrial(settings, options).forEach(spec.commandLine().getOut()::println);
      resolver.formatMissingInputs().forEach(spec.commandLine().getOut()::println);
      return ExitCode.OK;
    }
    return ShutdownGuard.runCommand(
        cancellation -> {
          RunOptions options =
              runOptions.createOptions(directory, cancellation, spec.commandLine().getErr());
          return VerdictExitCode.of(
              new TrialRun(settings, options)
                  .runTrial(hold, result -> printResult(result, directory))
                  .verdict());
        });
  }

  private void printResult(TrialResult result, Path directory) {
    ResultPrinter.printSummary(spec, TrialText.formatSummary(result), directory);
  }
}
