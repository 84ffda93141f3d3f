package org.lossmeter.oracle;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.campaign.Scenario;
import org.lossmeter.oracle.campaign.ScenarioRunner;
import org.lossmeter.oracle.check.Launcher;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "trial",
    description =
        "Runs and checks one trial. Exits with 1 after a violation, and 4 if it is invalid.")
final class TrialCommand implements Callable<Integer> {
  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A lossmeter setting.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--file",
      description = "A settings file, which replaces the oracle's small load.")
  private @Nullable Path settingsFile;

  @Option(names = "--local-config", description = "The trial's local configuration.")
  private @Nullable Path localConfigurationFile;

  @Option(names = "--output", required = true, description = "New directory for the trial.")
  private Path outputDirectory;

  @Parameters(defaultValue = "./lossmeter", description = "The command that starts lossmeter.")
  private List<String> launcher;

  @Override
  public Integer call() throws IOException {
    Scenario scenario = createScenario();
    if (localConfigurationFile != null) {
      scenario.useLocalConfiguration(localConfigurationFile);
    }
    return CheckCommand.printReport(
        new ScenarioRunner(new Launcher(launcher)).runScenario(scenario, outputDirectory));
  }

  private Scenario createScenario() throws IOException {
    if (settingsFile == null) {
      return Scenario.fromSettings(settings);
    }
    try (InputStream yaml = Files.newInputStream(settingsFile)) {
      return Scenario.fromYaml(yaml, settings);
    }
  }
}
