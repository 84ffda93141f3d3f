package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.Captures;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Json;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;

@Tag("extended")
class MysqlCaptureTest {
  private static final DatabaseLogin MONITOR = new DatabaseLogin("monitor", "monitor-secret");

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @RegisterExtension final ServerCluster copy = new ServerCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void serversRunTheValuesThatWereSetAtRunTime(String type, @TempDir Path copyDirectory)
      throws IOException {
    cluster.startCluster(directory, type);
    executeOnEachNode("CREATE USER monitor IDENTIFIED BY 'monitor-secret'");
    assertThatThrownBy(this::takeCapture).hasMessageContaining("a capture needs GRANT");

    // The admin account has no grant option. The bits are BINLOG MONITOR and REPLICA MONITOR.
    executeOnEachNode(
        type.equals("mysql")
            ? "UPDATE mysql.user SET Repl_client_priv = 'Y' WHERE user = 'monitor'"
            : "UPDATE mysql.global_priv SET priv = JSON_SET(priv, '$.access', 1 << 20 | 1 << 38) WHERE user = 'monitor'",
        "FLUSH PRIVILEGES",
        "SET GLOBAL sync_binlog = 17",
        "SET GLOBAL rpl_semi_sync_%s_enabled = ON"
            .formatted(type.equals("mysql") ? "source" : "master"));
    await().atMost(ServerCluster.TIMEOUT).until(() -> takeCapture().unsupported().isEmpty());
    ClusterCapture capture = takeCapture();
    assertThat(capture.outsidePeers()).isEmpty();
    assertThat(capture.toString()).doesNotContain(MONITOR.password(), directory.toString());

    Files.write(copyDirectory.resolve("capture.json"), Json.toBytes(capture));
    Files.writeString(
        copyDirectory.resolve("my.cnf"), "[mysqld]\nsync_binlog=1\nrelay_log_purge=0");
    Path file = writeConfiguration(copyDirectory, "server: my.cnf, capture: capture.json");
    copy.startConfiguredCluster(copyDirectory, file, type, "database.configuration=own");

    assertThat(copy.getObserver().describeServer(NODE_1).settings())
        .containsEntry("sync_binlog", "17")
        .containsAllEntriesOf(cluster.getObserver().describeServer(NODE_1).settings());
    ConfigurationInspection inspection = inspectConfiguration(file, type);
    assertThat(inspection.replication().mode()).isEqualTo(ReplicationMode.SEMI_SYNC);
    assertThat(capture.unreproduced()).isEmpty();

    // These files have every captured value, so only a later line can differ from the servers.
    List<String> nodeFields = new ArrayList<>();
    for (int index = 0; index < capture.nodes().size(); index++) {
      List<String> lines = new ArrayList<>(capture.nodes().get(index).server());
      // The captured servers have an init_file, which only sets up the test's accounts.
      lines.add("init_file=");
      Files.write(copyDirectory.resolve(index + ".cnf"), lines);
      nodeFields.add("database-%d: {server: %d.cnf}".formatted(index + 1, index));
    }
    writeConfiguration(
        copyDirectory, "capture: capture.json, nodes: {" + String.join(", ", nodeFields) + "}");
    assertThat(inspectConfiguration(file, type).missingInputs()).isEmpty();
    Files.writeString(copyDirectory.resolve("0.cnf"), "sync_binlog=1", StandardOpenOption.APPEND);
    assertThat(inspectConfiguration(file, type).missingInputs())
        .map(MissingInput::description)
        .containsExactly(
            "By the server files, a restart of database-1 (%s) changes sync_binlog from \"17\" to \"1\"."
                .formatted(capture.nodes().get(0).address()));

    MysqlStatements.executeStatements(cluster, NODE_3, "STOP REPLICA SQL_THREAD");
    assertThat(takeCapture().unsupported()).singleElement().asString().contains("does not apply");
  }

  @Test
  void filterOfAMysqlPrimaryIsCapturedOrReportedAsUnread() throws IOException {
    cluster.startCluster(directory, "mysql");
    executeOnEachNode(
        "CREATE USER monitor IDENTIFIED BY 'monitor-secret'",
        "UPDATE mysql.user SET Repl_client_priv = 'Y' WHERE user = 'monitor'",
        "FLUSH PRIVILEGES");
    MysqlStatements.executeStatements(
        cluster, NODE_1, "CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = (shop)");
    assertThat(takeCapture().unreproduced()).singleElement().asString().contains("filters");

    executeOnEachNode(
        "UPDATE mysql.user SET Select_priv = 'Y' WHERE user = 'monitor'", "FLUSH PRIVILEGES");

    ClusterCapture capture = takeCapture();
    assertThat(capture.unreproduced()).isEmpty();
    assertThat(capture.nodes().get(0).server()).contains("replicate_ignore_db = \"shop\"");
  }

  /** The servers report the origin of these variables as the default, whatever the file says. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void storageEngineIsCapturedWithoutAnOrigin(String type) throws IOException {
    CapturedServer server =
        new CapturedServer(
            "db1:3306",
            type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor(),
            ServerVariables.normalizeNames(
                Map.of(
                    "version",
                    "8.4.0",
                    "log_bin",
                    "ON",
                    "default_storage_engine",
                    "MyISAM",
                    type.equals("mysql")
                        ? "rpl_semi_sync_source_enabled"
                        : "rpl_semi_sync_master_enabled",
                    "ON")),
            ServerVariables.normalizeNames(Map.of("default_storage_engine", "COMPILED")),
            ServerVariables.normalizeNames(Map.of()),
            ServerVariables.normalizeNames(Map.of()),
            List.of(),
            Map.of(),
            List.of(),
            Map.of());
    Files.write(directory.resolve("my.cnf"), server.describeNode().server());
    Path file = writeConfiguration(directory, "server: my.cnf");

    assertThatThrownBy(() -> inspectConfiguration(file, type))
        .hasMessageContainingAll("MyISAM", "measures only InnoDB");
  }

  @Test
  void filesThatDoNotLocateTheDataDirectoryNeedAStatement() throws IOException {
    Files.writeString(directory.resolve("my.cnf"), "[mysqld]\ndatadir=/absent/mysql");

    assertThat(listMissingInputs("server: my.cnf")).containsExactly("persisted_settings");
    assertThat(listMissingInputs("server: my.cnf, persisted_settings: none")).isEmpty();
    Files.createFile(directory.resolve("mysqld-auto.cnf"));
    assertThat(listMissingInputs("server: my.cnf")).isEmpty();
  }

  private List<String> listMissingInputs(String fields) throws IOException {
    return inspectConfiguration(writeConfiguration(directory, fields), "mysql")
        .missingInputs()
        .stream()
        .map(MissingInput::setting)
        .toList();
  }

  private static Path writeConfiguration(Path parentDirectory, String fields) throws IOException {
    return Files.writeString(
        parentDirectory.resolve("local.yaml"), "configurations: {own: {" + fields + "}}");
  }

  private static ConfigurationInspection inspectConfiguration(Path file, String type)
      throws IOException {
    LocalConfiguration machine = LocalConfiguration.load(file);
    return Adapters.inspectConfiguration(
        ServerCluster.resolveSettings(machine, type, "database.configuration=own"), machine);
  }

  private void executeOnEachNode(String... statements) throws IOException {
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      for (String statement : statements) {
        MysqlStatements.executeStatements(cluster, node, "SET sql_log_bin = 0", statement);
      }
    }
  }

  private ClusterCapture takeCapture() throws IOException {
    AdapterContext context = cluster.createAttachedContext(MONITOR);
    return Captures.captureCluster(context.plan().settings(), context.localConfiguration(), null);
  }
}
