package org.lossmeter.oracle.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.ClusterWatcher;
import org.lossmeter.oracle.check.FaultObservation;
import org.lossmeter.oracle.check.Launcher;
import org.lossmeter.oracle.check.Promise;
import org.lossmeter.oracle.check.PublishedFindings;
import org.lossmeter.oracle.check.ReprocessingCheck;
import org.lossmeter.oracle.check.TrialChecker;
import org.lossmeter.oracle.check.TrialFiles;
import org.lossmeter.oracle.check.WireHistory;
import org.lossmeter.oracle.tap.TapServer;
import org.lossmeter.oracle.tap.WireProtocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs scenarios through a tap and checks them. Thread-safe. */
public final class ScenarioRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScenarioRunner.class);
  private static final String INITIAL_PRIMARY = "database-1";

  private final Launcher launcher;

  public ScenarioRunner(Launcher launcher) {
    this.launcher = launcher;
  }

  /** Runs one trial in {@code directory}. A hang, crash or failed dump is a violation. */
  public CheckReport runScenario(Scenario scenario, Path directory) throws IOException {
    Path tapFile = Files.createDirectories(directory).resolve("tap.jsonl");
    TrialFiles files = new TrialFiles(directory.resolve("trial"), scenario.findExistingCluster());
    ExecutorService executor = Executors.newCachedThreadPool();
    CheckReport report = new CheckReport("unchecked", List.of());
    try (TapServer tap =
            new TapServer(WireProtocol.forDatabase(scenario.getDatabaseType()), 0, 1, tapFile);
        Inventory inventory = new Inventory();
        LossmeterProcess process = startTrial(scenario, tap, inventory, directory);
        ClusterWatcher watcher = new ClusterWatcher(files)) {
      RunningTrial trial = new RunningTrial(process, files, tap, inventory);
      Future<Optional<FaultObservation>> primaryFault = executor.submit(() -> observeFault(trial));
      Future<List<JsonNode>> findings =
          executor.submit(() -> PublishedFindings.collectVersions(files));
      List<Future<Boolean>> outsideFaults =
          scenario.outsideFaults.stream()
              .map(fault -> executor.submit(() -> fault.injectFault(trial)))
              .toList();
      if (scenario.getRoundCount() > 1) {
        watcher.expectSeveralRounds();
      }
      if (trial.awaitPhase("load")) {
        watcher.startWatching(scenario.getDatabaseType());
      }
      trial.awaitResult();
      tap.close();
      report =
          new TrialChecker(files, launcher, WireHistory.readFiles(List.of(tapFile), files))
              .checkTrial(
                  watcher::awaitSettledCluster,
                  primaryFault.isDone() ? primaryFault.get() : Optional.empty(),
                  findings.get());
      watcher.writeRoleChanges(directory.resolve("roles.json"));
      for (Future<Boolean> fault : outsideFaults) {
        report.figures().merge("outside_faults", fault.get() ? 1L : 0L, Long::sum);
      }
      if (files.hasFile("recording/SHA256SUMS")) {
        ReprocessingCheck.checkRecording(files, launcher, directory.resolve("reprocessed"), report);
      }
      scenario.checkExpectations(report);
    } catch (Exception e) {
      LOGGER.error("The check of {} failed", directory, e);
      report.addViolation(Promise.COMPLETION, "check failed: " + e);
    } finally {
      executor.shutdownNow();
    }
    OracleJson.MAPPER.writeValue(directory.resolve("check.json").toFile(), report);
    return report;
  }

  /** Writes settings.json, console.log and the output directory "trial" into {@code directory}. */
  LossmeterProcess startTrial(Scenario scenario, TapServer tap, Inventory inventory, Path directory)
      throws IOException, InterruptedException {
    if (scenario.usesTls()) {
      tap.setCertificateFile(directory.resolve("trial/database.pem"));
    }
    Path settingsFile = directory.resolve("settings.json");
    OracleJson.MAPPER.writeValue(settingsFile.toFile(), scenario.settings);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "trial",
                settingsFile.toString(),
                "--hold",
                "--output",
                directory.resolve("trial").toString()));
    arguments.addAll(scenario.extraArguments);
    if (scenario.machineFault != null) {
      arguments.addAll(
          inventory.startMachines(
              launcher,
              directory,
              scenario.machineFault == MachineFault.FULL_DISK,
              /* spareCount= */ 0));
    }
    scenario.overrides.forEach(
        (key, value) -> arguments.addAll(List.of("--set", key + "=" + value)));
    arguments.addAll(List.of("--set", "load.tap=" + tap.getAddress()));
    return new LossmeterProcess(
        launcher.createCommand(arguments.toArray(String[]::new)),
        directory,
        scenario.getRoundCount());
  }

  private static Optional<FaultObservation> observeFault(RunningTrial trial)
      throws IOException, InterruptedException {
    List<ProcessHandle> primary =
        trial.awaitPhase("load") ? trial.findProcesses(INITIAL_PRIMARY) : List.of();
    return primary.isEmpty()
        ? Optional.empty()
        : FaultObservation.awaitFault(primary.get(0).pid(), trial.tap());
  }
}
