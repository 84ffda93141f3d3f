package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.TrialRun;
import org.lossmeter.report.TrialText;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory for the results.")
  Path outputDirectory;

  @Option(
      names = "--hold",
      description = "Keep the cluster up after result.json is written, until SIGINT or SIGTERM.")
  boolean hold;

  @Mixin RunOptionsMixin runOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    runOptions.loadAdapterJars();
    TrialSettings settings =
        SettingsLoader.load(
            settingsFile,
            overrides,
            runOptions.getSizingCores(),
            runOptions.createReplicationResolver());
    return ShutdownGuard.runCommand(
        cancellation -> {
          RunOptions options =
              runOptions.createOptions(outputDirectory, cancellation, spec.commandLine().getErr());
          return VerdictExitCode.of(
              new TrialRun(settings, options).runTrial(hold, this::printResult).verdict());
        });
  }

  private void printResult(TrialResult result) {
    ResultPrinter.printSummary(spec, TrialText.formatSummary(result), outputDirectory);
  }
}
