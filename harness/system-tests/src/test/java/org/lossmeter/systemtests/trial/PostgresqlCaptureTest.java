package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.systemtests.LossmeterProcess;

/** Captures clusters that were started without lossmeter, and runs trials from the captures. */
@Tag("extended")
@Tag("postgresql")
class PostgresqlCaptureTest {
  private static final Path TEMPLATES = Path.of("src/test/resources/postgresql/differential");
  private static final String SECRET = "archive-secret";

  @TempDir Path files;
  @TempDir Path output;

  @Test
  void equalFilesGiveDifferentCapturesIfTheClustersDiffer() throws Exception {
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql"));
    try (DirectPostgresqlCluster cluster = new DirectPostgresqlCluster(TEMPLATES, files)) {
      cluster.startServers();
      writeLocalConfiguration(cluster, "server: \"" + files.resolve("postgresql.conf") + "\"");
      runSql(cluster, "CREATE ROLE monitor LOGIN");
      assertThat(startCapture().awaitExit(2).readStderr()).contains("GRANT pg_monitor TO monitor");

      runSql(cluster, "GRANT pg_monitor TO monitor");
      runSql(cluster, "ALTER SYSTEM SET wal_writer_delay = '123ms'");
      runSql(cluster, "ALTER SYSTEM SET archive_command = 'archive --key " + SECRET + "'");
      runSql(cluster, "SELECT pg_reload_conf()");
      JsonNode safe = takeCapture();
      assertThat(safe.get("outside_peers")).isEmpty();
      assertThat(safe.get("commit_overrides")).isEmpty();
      assertThat(safe.toString()).doesNotContain(SECRET, files.toString());

      runSql(cluster, "CREATE ROLE payments LOGIN");
      runSql(cluster, "ALTER ROLE payments SET synchronous_commit = off");
      takeCapture();
      JsonNode primary = runTrial().at("/trial/observations/servers/0");
      assertThat(primary.at("/settings/wal_writer_delay").asText()).isEqualTo("123");
      assertThat(primary.at("/replication/mode").asText()).isNotEqualTo("async");
      assertThat(primary.has("missing_inputs")).isFalse();
      assertThat(primary.get("capture_version").asInt()).isEqualTo(2);
      assertThat(primary.at("/commit_overrides/0/scope").asText()).isEqualTo("role payments");
      Files.writeString(
          output.resolve("campaign.yaml"),
          "{faults: [kill-9], settings: {failover.require_quorum: false, database: {type: postgresql, nodes: 2, configuration: production}}}");
      assertThat(
              new LossmeterProcess(
                      output, "campaign", "campaign.yaml", "--local-config=local.yaml", "--dry-run")
                  .awaitExit(0)
                  .readStdout())
          .contains("role payments commits with synchronous_commit = off");

      cluster.startLogReceiver("nightly");
      assertThat(takeCapture().at("/outside_peers/0/confirms_commits").asBoolean()).isTrue();
      try (RunningTrial refused = startTrial()) {
        assertThat(refused.process.awaitExit(2).readStderr())
            .contains("the log receiver nightly confirms commits");
      }
    }
  }

  @Test
  void contentsOfADatabaseThatLoseWritesRuleOutAYes() throws Exception {
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql"));
    try (DirectPostgresqlCluster cluster = new DirectPostgresqlCluster(TEMPLATES, files)) {
      cluster.startServers();
      writeLocalConfiguration(cluster, "");
      runSql(cluster, "CREATE ROLE monitor LOGIN IN ROLE pg_monitor");
      runSql(cluster, "CREATE DATABASE shop IS_TEMPLATE true");
      runSql(cluster, "CREATE DATABASE vault");
      String shopUrl = cluster.formatUrl(1) + "/shop";
      cluster.runQuery(shopUrl, "CREATE TABLE orders (id int PRIMARY KEY)");
      assertThat(takeCapture().get("unreproduced")).isEmpty();

      cluster.runQuery(shopUrl, "ALTER TABLE orders SET UNLOGGED");
      boolean hasLoginTriggers =
          !cluster
              .runQuery(
                  shopUrl, "SELECT 1 WHERE current_setting('server_version_num')::int >= 170000")
              .isEmpty();
      if (hasLoginTriggers) {
        cluster.runQuery(
            shopUrl,
            """
          CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
          CREATE EVENT TRIGGER prepare_session ON login EXECUTE FUNCTION on_login()
          """);
      }
      runSql(cluster, "REVOKE CONNECT ON DATABASE vault FROM PUBLIC");
      runSql(cluster, "CREATE DATABASE warehouse CONNECTION LIMIT 0");

      assertThat(takeCapture().get("unreproduced"))
          .map(JsonNode::asText)
          .hasSize(hasLoginTriggers ? 4 : 3)
          .anyMatch(fact -> fact.matches(".*shop.*unlogged.*public.orders"))
          .anyMatch(fact -> fact.matches(".*vault.*cannot read.*"))
          .anyMatch(fact -> fact.matches(".*warehouse.*cannot read.*"))
          .filteredOn(fact -> fact.matches(".*shop.*login trigger prepare_session.*"))
          .hasSize(hasLoginTriggers ? 1 : 0);
    }
  }

  @Test
  void weakLevelOfARoleCountsEvenIfTheServerHasIt() throws Exception {
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql"));
    try (DirectPostgresqlCluster cluster = new DirectPostgresqlCluster(TEMPLATES, files)) {
      cluster.startServers();
      writeLocalConfiguration(cluster, "");
      runSql(cluster, "CREATE ROLE monitor LOGIN IN ROLE pg_monitor");
      runSql(cluster, "CREATE ROLE payments LOGIN");
      runSql(cluster, "ALTER ROLE payments SET synchronous_commit = remote_write");
      runSql(cluster, "ALTER SYSTEM SET synchronous_commit = remote_write");
      runSql(cluster, "SELECT pg_reload_conf()");
      takeCapture();
    }

    assertThat(readDryRun("remote_write")).contains("role payments commits with");
    assertThat(readDryRun("on")).contains("role payments commits with");
  }

  private String readDryRun(String commitLevel) throws IOException {
    Files.writeString(
        output.resolve("campaign.yaml"),
        "{faults: [kill-9], settings: {failover.require_quorum: false, database: {type: postgresql, nodes: 2, configuration: production, settings: {synchronous_commit: '%s'}}}}"
            .formatted(commitLevel));
    return new LossmeterProcess(
            output, "campaign", "campaign.yaml", "--local-config=local.yaml", "--dry-run")
        .awaitExit(0)
        .readStdout();
  }

  @Test
  void trialRunsTheDynamicConfigurationOfPatroni() throws Exception {
    AdapterContractTest.assumeRunnable(
        List.of("database.type=postgresql", "failover.manager=patroni"));
    try (DirectPostgresqlCluster cluster = new DirectPostgresqlCluster(TEMPLATES, files)) {
      cluster.startPatroni();
      writeLocalConfiguration(cluster, "");
      runSql(cluster, "CREATE ROLE monitor LOGIN IN ROLE pg_monitor");
      cluster.patchDynamicConfiguration("{\"maximum_lag_on_failover\": 4321}");
      assertThat(startCapture().awaitExit(2).readStderr()).contains("--failover-tool");
      takeCapture("--failover-tool", cluster.formatApiUrl());
    }

    JsonNode primary = runTrial("failover.manager=patroni").at("/trial/observations/servers/0");

    assertThat(primary.at("/settings/patroni.maximum_lag_on_failover").asText()).isEqualTo("4321");
    assertThat(primary.at("/settings/patroni.synchronous_mode").asText()).isEqualTo("true");
    assertThat(primary.has("missing_inputs")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"'',true", "'persisted_settings: none',false"})
  void dryRunNamesWhatTheFilesLeaveOpen(String statement, boolean expectedMissing)
      throws IOException {
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql"));
    Files.writeString(output.resolve("postgresql.conf"), "wal_level = replica\n");
    Files.writeString(
        output.resolve("local.yaml"),
        "configurations: {production: {server: postgresql.conf, %s}}".formatted(statement));
    Files.writeString(
        output.resolve("campaign.yaml"),
        "{faults: [kill-9], settings: {database: {type: postgresql, configuration: production}}}");

    assertThat(
            new LossmeterProcess(
                    output, "campaign", "campaign.yaml", "--local-config=local.yaml", "--dry-run")
                .awaitExit(0)
                .readStdout()
                .lines()
                .filter(line -> line.startsWith("Configuration production: ")))
        .hasSize(expectedMissing ? 1 : 0)
        .allMatch(line -> line.endsWith("your statement in persisted_settings."));
  }

  /** The standby is listed first, and the configuration has {@code fields} beside the capture. */
  private void writeLocalConfiguration(DirectPostgresqlCluster cluster, String fields)
      throws IOException {
    Files.writeString(
        output.resolve("local.yaml"),
        """
        clusters: {production: {nodes: ["%s", "%s"], user: monitor}}
        configurations: {production: {capture: capture.json, %s}}
        """
            .formatted(cluster.formatAddress(2), cluster.formatAddress(1), fields));
  }

  private static void runSql(DirectPostgresqlCluster cluster, String sql) throws IOException {
    cluster.runQuery(cluster.formatUrl(1), sql);
  }

  private LossmeterProcess startCapture(String... options) throws IOException {
    return new LossmeterProcess(
        output,
        Stream.concat(
                Stream.of(
                    "capture",
                    "production",
                    "--type=postgresql",
                    "--local-config=local.yaml",
                    "--output=capture.json"),
                Stream.of(options))
            .toList());
  }

  private JsonNode takeCapture(String... options) throws IOException {
    startCapture(options).awaitExit(0);
    return Json.getMapper().readTree(output.resolve("capture.json").toFile());
  }

  /** A trial without a fault is inconclusive. */
  private JsonNode runTrial(String... settings) throws IOException {
    try (RunningTrial trial = startTrial(settings)) {
      return trial.awaitResult(5);
    }
  }

  private RunningTrial startTrial(String... settings) throws IOException {
    return new RunningTrial(
        Files.createTempDirectory(output, "trial"),
        Stream.concat(
                Stream.of(
                    "--local-config=" + output.resolve("local.yaml"),
                    "database.type=postgresql",
                    "database.nodes=2",
                    "database.configuration=production",
                    "fault.type=none",
                    "load.clients=2",
                    "load.rate=20"),
                Stream.of(settings))
            .toArray(String[]::new));
  }
}
