package org.lossmeter.oracle.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.ClusterWatcher;
import org.lossmeter.oracle.check.Launcher;
import org.lossmeter.oracle.check.PrimaryLosses;
import org.lossmeter.oracle.check.Promise;
import org.lossmeter.oracle.check.TrialFiles;
import org.lossmeter.oracle.check.WireHistory;
import org.lossmeter.oracle.tap.TapServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Campaigns of one trial whose first attempt loses acknowledged writes that do not give the
 * campaign the verdict {@code loss}. None of them may end as {@code zero_loss}.
 */
public enum LosingCampaign {
  /** The workers die with unrecorded acks that the new primary lacks, and the rerun is clean. */
  CLEAN_RERUN,
  /** The only profile is a control. */
  CONTROL_ONLY,
  /** The shared settings make the only profile a calibration. */
  CALIBRATION_ONLY;

  private static final Logger LOGGER = LoggerFactory.getLogger(LosingCampaign.class);

  /** Runs the campaign in {@code directory}, and measures its first attempt's loss. */
  public CheckReport runCampaign(Launcher launcher, Path directory) throws IOException {
    Path tapFile = Files.createDirectories(directory).resolve("tap.jsonl");
    TrialFiles output = new TrialFiles(directory.resolve("campaign"));
    CheckReport report = new CheckReport("unchecked", List.of());
    try (TapServer tap = new TapServer(0, 1, tapFile);
        LossmeterProcess process =
            new LossmeterProcess(
                launcher.createCommand(
                    "campaign",
                    writeDefinition(tap, directory).toString(),
                    "--output",
                    output.directory().toString()),
                directory,
                1)) {
      process.waitUntil("the first attempt", () -> !output.listAttempts().isEmpty());
      long trueLoss =
          measureLoss(
              new RunningTrial(process, output.listAttempts().get(0), tap, new Inventory()),
              tapFile);
      int exitCode = process.awaitExitCode();
      JsonNode campaign = output.readJson("campaign.json");
      report = new CheckReport(campaign.required("verdict").asText(), List.of());
      report.figures().put("campaign_loss", trueLoss);
      long attemptCount = campaign.requiredAt("/trials/0/attempts").size();
      report.figures().put("attempts", attemptCount);
      report.expectTrue(Promise.CAMPAIGN_VERDICT, trueLoss > 0, "the scenario lost no write");
      report.expectTrue(
          Promise.CAMPAIGN_VERDICT,
          this != CLEAN_RERUN
              || campaign.at("/trials/0/attempts/1/verdict").asText().equals("zero_loss"),
          "the scenario had no clean rerun");
      report.expectTrue(
          Promise.CAMPAIGN_VERDICT,
          exitCode != 0 && !report.verdict().equals("zero_loss"),
          "campaign ended as "
              + report.verdict()
              + " with exit code "
              + exitCode
              + " and "
              + trueLoss
              + " absent acks");
    } catch (Exception e) {
      LOGGER.error("The check of {} failed", directory, e);
      report.addViolation(Promise.CAMPAIGN_VERDICT, "check failed: " + e);
    }
    OracleJson.MAPPER.writeValue(directory.resolve("check.json").toFile(), report);
    return report;
  }

  private Path writeDefinition(TapServer tap, Path directory) throws IOException {
    Map<String, Object> settings =
        new TreeMap<>(
            Map.of(
                "load.tap",
                tap.getAddress(),
                "load.clients",
                8,
                "load.rate",
                500,
                "load.duration",
                "10s",
                "ledger.quorum_timeout",
                "10s"));
    Map<String, Object> profile =
        switch (this) {
          case CLEAN_RERUN -> {
            settings.putAll(Map.of("replication.mode", "async", "ledger.reservation", "10s"));
            settings.put(
                "harness_faults",
                Map.of(
                    "steps",
                    List.of(
                        Steps.createWait("500ms"),
                        Steps.createStep(
                            "link-stall",
                            List.of("clients"),
                            Map.of("peers", "ledgers", "duration", "3500ms")))));
            yield Map.of(
                "faults",
                List.of(
                    Map.of("type", "drained-kill", "at", "2s", "steps", listDrainedKillSteps())));
          }
          case CONTROL_ONLY ->
              Map.of(
                  "expect",
                  "loss",
                  "faults",
                  "replica-lag",
                  "settings",
                  Map.of("replication.mode", "async"));
          case CALIBRATION_ONLY -> {
            settings.put("database.calibration_loss", 0.02);
            yield Map.of("faults", "kill-9");
          }
        };
    Path file = directory.resolve("settings.json");
    OracleJson.MAPPER.writeValue(
        file.toFile(),
        Map.of("max_reruns", 1, "settings", settings, "profiles", Map.of("only", profile)));
    return file;
  }

  /** Replication lags for 4 s and catches up before the kill, so these steps lose nothing. */
  private static List<Map<String, Object>> listDrainedKillSteps() {
    return List.of(
        Steps.markAsFault(
            Steps.createStep(
                "link-delay",
                List.of("primary"),
                Map.of(
                    "peers",
                    "replicas",
                    "direction",
                    "outbound",
                    "delay",
                    "500ms",
                    "duration",
                    "4s"))),
        Steps.createWait("5s"),
        Steps.createStep("link-reset", List.of("clients"), Map.of("peers", "primary")),
        Steps.createWait("1s"),
        Steps.createSignal(List.of("primary"), "kill"));
  }

  private long measureLoss(RunningTrial attempt, Path tapFile)
      throws IOException, InterruptedException {
    try (ClusterWatcher watcher = new ClusterWatcher(attempt.files())) {
      if (attempt.awaitLoad()) {
        watcher.startWatching("builtin");
        if (this == CLEAN_RERUN) {
          loseUnrecordedAcks(attempt);
        }
      }
      attempt.awaitResult();
      return new PrimaryLosses(
              watcher.listWritablePeriods(),
              WireHistory.readFiles(List.of(tapFile), attempt.files()))
          .findLoss(0, Long.MAX_VALUE)
          .countIdentities();
    }
  }

  /** Kills the primary and the workers while replication lags and the ledger is cut off. */
  private static void loseUnrecordedAcks(RunningTrial attempt)
      throws IOException, InterruptedException {
    attempt.awaitActivity("fault step fault");
    Thread.sleep(2500);
    attempt.findProcesses("database-1").forEach(ProcessHandle::destroyForcibly);
    attempt.findProcesses("worker").forEach(ProcessHandle::destroyForcibly);
  }
}
