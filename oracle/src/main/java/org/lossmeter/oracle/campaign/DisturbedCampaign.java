package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.lossmeter.oracle.Libc;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.check.CampaignCheck;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.ClusterWatcher;
import org.lossmeter.oracle.check.Launcher;
import org.lossmeter.oracle.check.Promise;
import org.lossmeter.oracle.check.TrialFiles;
import org.lossmeter.oracle.check.WireHistory;
import org.lossmeter.oracle.tap.TapServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A campaign on several machines, each of whose rounds loses writes. Its first attempt is disturbed
 * in or after a given round. The oracle watches every attempt. Run it once.
 */
public final class DisturbedCampaign {
  private static final Logger LOGGER = LoggerFactory.getLogger(DisturbedCampaign.class);
  private static final Duration LEDGER_LOSS_INTERVAL = Duration.ofSeconds(30);
  private static final int MAX_DELAY_MILLIS = 8000;

  /** What happens to the first attempt. A coordinator that has ended is resumed. */
  public enum Disturbance {
    KILLED_MACHINE,
    RESTARTED_MACHINE,
    PAUSED_MACHINE,
    FULL_DISK,
    KILLED_LEDGER_MACHINES,
    TERMINATED_COORDINATOR,
    KILLED_COORDINATOR,
    LATE_KILLED_MACHINE(12, 11, 1),
    /** The second loss follows the first by {@link #LEDGER_LOSS_INTERVAL}. */
    SUCCESSIVE_LEDGER_MACHINES(12, 2, 2);

    private final int roundCount;
    private final int disturbedRound;
    private final int spareMachineCount;

    Disturbance() {
      this(3, 2, 0);
    }

    Disturbance(int roundCount, int disturbedRound, int spareMachineCount) {
      this.roundCount = roundCount;
      this.disturbedRound = disturbedRound;
      this.spareMachineCount = spareMachineCount;
    }
  }

  private final Disturbance disturbance;
  private final long seed;
  private final Launcher launcher;
  private final Path directory;
  private final Path tapFile;
  private final TrialFiles output;
  private final List<String> arguments = new ArrayList<>();
  private final List<CampaignCheck.Attempt> attempts = new ArrayList<>();
  private final List<LossmeterProcess> coordinators = new ArrayList<>();
  private int tapLineCount;

  public DisturbedCampaign(Disturbance disturbance, long seed, Launcher launcher, Path directory) {
    this.disturbance = disturbance;
    this.seed = seed;
    this.launcher = launcher;
    this.directory = directory;
    tapFile = directory.resolve("tap.jsonl");
    output = new TrialFiles(directory.resolve("campaign"));
  }

  public CheckReport runCampaign() throws IOException {
    Files.createDirectories(directory);
    CheckReport report = new CheckReport("unchecked", List.of());
    try (TapServer tap = new TapServer(0, 1, tapFile);
        Inventory inventory = new Inventory()) {
      arguments.addAll(
          List.of(
              "campaign",
              writeDefinition(tap).toString(),
              "--resume",
              "--output",
              output.directory().toString()));
      arguments.addAll(
          inventory.startMachines(
              launcher,
              directory,
              disturbance == Disturbance.FULL_DISK,
              disturbance.spareMachineCount));
      startCoordinator();
      try {
        while (awaitNextAttempt()) {
          attempts.add(watchAttempt(output.listAttempts().get(attempts.size()), tap, inventory));
        }
        report =
            CampaignCheck.checkCampaign(
                output, getCoordinator().awaitExitCode(), attempts, launcher);
        checkCost(report);
      } finally {
        getCoordinator().close();
      }
    } catch (Exception e) {
      LOGGER.error("The check of {} failed", directory, e);
      report.addViolation(Promise.FINDINGS, "check failed: " + e);
    }
    OracleJson.MAPPER.writeValue(directory.resolve("check.json").toFile(), report);
    return report;
  }

  /** Compares the promotions that the oracle saw with the planned rounds. */
  private void checkCost(CheckReport report) throws IOException {
    if (disturbance.spareMachineCount == 0) {
      return;
    }
    boolean losesTrialMachine = disturbance == Disturbance.LATE_KILLED_MACHINE;
    Promise promise = losesTrialMachine ? Promise.CONTINUATION : Promise.LEDGER_REPLACEMENT;
    int repeatedCount = losesTrialMachine ? 1 : 0;
    long failoverCount = report.figures().getOrDefault("campaign_failovers", 0L);
    long promotionCount = report.figures().getOrDefault("campaign_promotions", 0L);
    report.expectTrue(
        promise,
        failoverCount == disturbance.roundCount
            && promotionCount <= disturbance.roundCount + repeatedCount
            && attempts.size() <= 1 + repeatedCount,
        "%d attempts took %d promotions for %d of %d rounds"
            .formatted(attempts.size(), promotionCount, failoverCount, disturbance.roundCount));
    // A replacement raises the epoch from 1, and no ledger node restarts here.
    report
        .figures()
        .put(
            "replaced_ledger_nodes",
            attempts.get(0).files().readJson("recording/trial.json").at("/seal/epoch").asLong(1)
                - 1);
  }

  private Path writeDefinition(TapServer tap) throws IOException {
    Scenario scenario = new Scenario(seed);
    RoundScenario.applySettings(scenario, disturbance.roundCount, "1s");
    scenario.settings.putAll(Map.of("load.tap", tap.getAddress(), "replication.mode", "async"));
    scenario.settings.remove("seed");
    Path file = directory.resolve("settings.json");
    OracleJson.MAPPER.writeValue(
        file.toFile(),
        Map.of(
            "seed",
            seed,
            "faults",
            List.of(Map.of("type", "replica-lag", "varied", false)),
            "settings",
            scenario.settings));
    return file;
  }

  private void startCoordinator() throws IOException {
    coordinators.add(
        new LossmeterProcess(
            launcher.createCommand(arguments.toArray(String[]::new)),
            Files.createDirectory(directory.resolve("coordinator-" + (coordinators.size() + 1))),
            2 * disturbance.roundCount));
  }

  private LossmeterProcess getCoordinator() {
    return coordinators.get(coordinators.size() - 1);
  }

  /** Returns false once the campaign has ended without another attempt. */
  private boolean awaitNextAttempt() throws IOException, InterruptedException {
    LossmeterProcess.FileCondition started = () -> output.listAttempts().size() > attempts.size();
    getCoordinator().waitUntil("an attempt", () -> getCoordinator().hasExited() || started.isMet());
    return started.isMet();
  }

  private CampaignCheck.Attempt watchAttempt(TrialFiles files, TapServer tap, Inventory inventory)
      throws IOException, InterruptedException {
    RunningTrial trial = new RunningTrial(getCoordinator(), files, tap, inventory);
    long readMillis = Long.MAX_VALUE;
    try (ClusterWatcher watcher = new ClusterWatcher(files)) {
      if (trial.awaitPhase("load")) {
        watcher.startWatching("builtin");
      }
      if (attempts.isEmpty()) {
        String round = "round " + disturbance.disturbedRound + " of " + disturbance.roundCount;
        trial.awaitActivity(round);
        readMillis = System.currentTimeMillis();
        Thread.sleep(
            new SplittableRandom(seed + disturbance.name().hashCode()).nextInt(MAX_DELAY_MILLIS));
        if (trial.hasLoggedActivity(round + ": restoring")) {
          readMillis = System.currentTimeMillis();
        }
        disturbAttempt(trial);
      }
      getCoordinator().waitUntil("result.json", trial::hasResult);
      return new CampaignCheck.Attempt(
          files, readNewConnections(files), watcher.listWritablePeriods(), readMillis);
    }
  }

  private void disturbAttempt(RunningTrial trial) throws IOException, InterruptedException {
    LocalMachine machine = trial.findMachine("database-1");
    switch (disturbance) {
      case KILLED_MACHINE, LATE_KILLED_MACHINE -> MachineFault.KILL.injectFault(machine);
      case RESTARTED_MACHINE -> MachineFault.RESTART.injectFault(machine);
      case PAUSED_MACHINE -> MachineFault.PAUSE.injectFault(machine);
      case FULL_DISK -> MachineFault.FULL_DISK.injectFault(machine);
      case KILLED_LEDGER_MACHINES -> {
        MachineFault.KILL.injectFault(trial.findMachine("ledger-1"));
        MachineFault.KILL.injectFault(trial.findMachine("ledger-2"));
      }
      case SUCCESSIVE_LEDGER_MACHINES -> {
        MachineFault.KILL.injectFault(trial.findMachine("ledger-1"));
        Thread.sleep(LEDGER_LOSS_INTERVAL.toMillis());
        MachineFault.KILL.injectFault(trial.findMachine("ledger-2"));
      }
      case TERMINATED_COORDINATOR -> restartCoordinator(Libc.SIGTERM);
      case KILLED_COORDINATOR -> restartCoordinator(Libc.SIGKILL);
    }
  }

  private void restartCoordinator(int signal) throws IOException, InterruptedException {
    OutsideFault.sendSignal(getCoordinator().listProcesses(), signal);
    getCoordinator().awaitExitCode();
    startCoordinator();
  }

  /** The attempts run one after another, and each has closed its connections when it ends. */
  private WireHistory readNewConnections(TrialFiles files) throws IOException {
    List<String> lines = Files.readAllLines(tapFile);
    Path file = directory.resolve("tap-" + (attempts.size() + 1) + ".jsonl");
    Files.write(file, lines.subList(tapLineCount, lines.size()));
    tapLineCount = lines.size();
    return WireHistory.readFiles(List.of(file), files);
  }
}
