package org.lossmeter.oracle.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.ClusterObservation;
import org.lossmeter.oracle.check.ClusterWatcher;
import org.lossmeter.oracle.check.IdentitySet;
import org.lossmeter.oracle.check.Launcher;
import org.lossmeter.oracle.check.TrialChecker;
import org.lossmeter.oracle.check.TrialFiles;
import org.lossmeter.oracle.check.WireHistory;
import org.lossmeter.oracle.tap.TapServer;

/** Runs real trials with the distribution that the cli module packages. */
@Tag("extended")
class OracleTrialTest {
  private static final Launcher LAUNCHER =
      new Launcher(List.of("../harness/cli/target/lossmeter/bin/lossmeter"));

  @TempDir Path directory;

  @Test
  void countsExactlyWhenHarnessProcessesDieWithThePrimary() throws IOException {
    Scenario scenario = createSmallScenario();
    scenario.addHarnessFault(
        "fault", List.of(Steps.createKill(List.of("worker-1", "failover-manager"), true)));
    scenario.addHarnessFault("fault", Steps.createRestart(List.of("ledger-2"), "empty", "100ms"));
    scenario.outsideFaults.add(OutsideFault.killInPhase("seal", "controller", 0));
    scenario.allowUncoveredWorkers(1);

    CheckReport report = new ScenarioRunner(LAUNCHER).runScenario(scenario, directory);

    assertThat(report.violations()).isEmpty();
    assertThat(report.verdict()).as("%s", report).isEqualTo("loss");
  }

  @Test
  void deposedPrimaryLosesNoWriteOfItsSuccessor() throws IOException {
    Scenario scenario;
    try (InputStream yaml = Suite.class.getResourceAsStream("/hidden-loss/deposed-primary.yaml")) {
      scenario = Scenario.fromYaml(yaml, Map.of("ledger.quorum_timeout", "10s"));
    }

    CheckReport report = new ScenarioRunner(LAUNCHER).runScenario(scenario, directory);

    assertThat(report.violations()).isEmpty();
    assertThat(report.verdict()).as("%s", report).isEqualTo("loss");
    assertThat(report.figures().get("published_loss")).isPositive();
  }

  @Test
  void detectsTamperedEvidence() throws Exception {
    Path tapFile = directory.resolve("tap.jsonl");
    TrialFiles files = new TrialFiles(directory.resolve("trial"));
    ClusterObservation cluster;
    try (TapServer tap = new TapServer(0, 1, tapFile);
        LossmeterProcess process =
            new ScenarioRunner(LAUNCHER)
                .startTrial(createSmallScenario(), tap, new Inventory(), directory);
        ClusterWatcher watcher = new ClusterWatcher(files)) {
      new RunningTrial(process, files, tap, new Inventory()).awaitResult();
      watcher.startWatching("builtin");
      cluster = watcher.awaitSettledCluster();
    }
    IdentitySet stored = cluster.stored();
    Callable<List<String>> check =
        () ->
            new TrialChecker(files, LAUNCHER, WireHistory.readFiles(List.of(tapFile), files))
                .checkTrial(() -> cluster, Optional.empty(), List.of())
                .listMessages();
    assertThat(check.call()).isEmpty();

    JsonNode window = files.readJson("result.json").requiredAt("/loss_windows/0");
    int clientId = window.required("client_id").asInt();
    long lostSequence = window.requiredAt("/ranges/0/first_sequence").asLong();
    stored.addRange(clientId, lostSequence, lostSequence);
    assertThat(check.call())
        .contains(
            "unexpected in class lost: 1 identities, including " + clientId + ":" + lostSequence);

    replaceFirstMatch(tapFile, "\"ACK\"", "\"NONE\"");
    replaceFirstMatch(tapFile, "(.*\n)", "$1$1");
    replaceFirstMatch(files.directory().resolve("result.json"), "\"loss\"", "\"zero_loss\"");

    assertThat(check.call())
        .anyMatch(violation -> violation.startsWith("recorded ack not sent"))
        .anyMatch(violation -> violation.startsWith("sent twice"))
        .anyMatch(violation -> violation.startsWith("false zero_loss"));
  }

  @Test
  @Tag("postgresql")
  void reportsATornTransferOverTls() throws Exception {
    assumeThatCode(() -> new ProcessBuilder("postgres", "--version").start().waitFor())
        .doesNotThrowAnyException();
    Path configuration =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
            sql:
              drop-credit:
                transaction:
                  - UPDATE ${account_table} SET balance = balance - ${amount}
                    WHERE account = ${to_account} AND ${client_id} = 1 AND ${sequence} = 1
            """);
    Scenario scenario = new Scenario(1).useLocalConfiguration(configuration);
    scenario.settings.putAll(
        Map.of(
            "database.type",
            "postgresql",
            "database.tls",
            true,
            "load.workload",
            "transfer",
            "load.sql",
            "drop-credit",
            "load.retries",
            2,
            "load.clients",
            4,
            "load.rate",
            50,
            "load.duration",
            "3s",
            "ledger.quorum_timeout",
            "10s"));
    CheckReport report = new ScenarioRunner(LAUNCHER).runScenario(scenario, directory);
    assertThat(report.violations()).isEmpty();
    assertThat(report.figures()).containsEntry("torn_accounts", 1L);
    assertThat(report.reasons()).anyMatch(reason -> reason.startsWith("anomal"));
  }

  /** The generated scenarios batch the commits of these servers. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void countsExactlyWithOneWritePerCommit(String type) throws IOException {
    assumeThatCode(() -> new ProcessBuilder(type + "d", "--version").start().waitFor())
        .doesNotThrowAnyException();
    Scenario scenario = createSmallScenario();
    scenario.settings.putAll(
        Map.of("database.type", type, "load.rate", 50, "load.writes_per_commit", 1));

    CheckReport report = new ScenarioRunner(LAUNCHER).runScenario(scenario, directory);

    assertThat(report.violations()).isEmpty();
    assertThat(report.verdict()).as("%s", report).isEqualTo("loss");
  }

  /** Sized for two busy cores. */
  private static Scenario createSmallScenario() {
    Scenario scenario = new Scenario(1);
    scenario.settings.putAll(
        Map.of(
            "replication.mode",
            "async",
            "fault.type",
            "replica-lag",
            "load.clients",
            8,
            "load.rate",
            500,
            "load.duration",
            "5s",
            "ledger.quorum_timeout",
            "10s"));
    return scenario;
  }

  private static void replaceFirstMatch(Path file, String regex, String replacement)
      throws IOException {
    Files.writeString(file, Files.readString(file).replaceFirst(regex, replacement));
  }
}
