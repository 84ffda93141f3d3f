package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.observation.ConfigurationObservation;

/**
 * Compares a server that runs a file directly with one that lossmeter starts from the same file.
 */
@Tag("extended")
class ServerDifferentialTest {
  private static final Path FILES = Path.of("src/test/resources/differential").toAbsolutePath();

  /**
   * The addresses, paths and identities, which docs/server-configuration.md documents as replaced.
   */
  private static final String IDENTITY =
      "port|report_(port|password)|socket|pid_file|datadir|aria_log_dir_path|wsrep_data_home_dir|(replica_load_)?tmpdir|init_file|server_(id|uu?id)"
          + "|(log_bin|relay_log)_(basename|index)|(general|slow_query|log_slow_query)_(log_)?file|relay_log|skip_name_resolve";

  /** Variables that show the data or the clock, and configure nothing. */
  private static final String STATE =
      "gtid_(executed|binlog_pos|binlog_state|current_pos|replica_pos)";

  private static final String CHANNEL_SETTINGS =
      "Connect_Retry|.*_Retry_Count|SQL_Delay|Auto_Position|Using_Gtid|Parallel_Mode|Until_Condition|Replicate_.*|.*_(SSL|TLS)_.*";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @CsvSource({
    "mysql, read_only rpl_semi_sync_source_enabled",
    "mariadb, gtid_domain_id read_only rpl_semi_sync_master_enabled"
  })
  void onlyIdentityAndListedChangesDiffer(
      String type, String expectedChanges, @TempDir Path directory) throws Exception {
    cluster.startConfiguredCluster(
        directory,
        FILES.resolve("local.yaml"),
        type,
        "database.configuration=team",
        "database.nodes=2",
        "failover.require_quorum=false");
    Flavor flavor = type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor();
    AdapterContext context = cluster.getContext();
    ConfigurationObservation configuration =
        Objects.requireNonNull(
            Adapters.inspectConfiguration(context.plan().settings(), context.localConfiguration())
                .nodes()
                .get(NODE_1));
    assertThat(configuration.summarizeConfiguration())
        .containsEntry("configuration.added", expectedChanges);
    assertThat(configuration.toString()).doesNotContain("example-secret");
    String allowedNames =
        String.join(
            "|", IDENTITY, STATE, ServerVariables.normalizeName(expectedChanges).replace(' ', '|'));

    int port = findFreePort();
    Process server =
        startDirectServer(flavor, Files.createDirectory(directory.resolve("direct")), port);
    try (Connection connection =
        await()
            .atMost(TIMEOUT)
            .failFast(() -> !server.isAlive())
            .ignoreExceptionsInstanceOf(SQLException.class)
            .until(
                () ->
                    DriverManager.getConnection(
                        "jdbc:mariadb://127.0.0.1:" + port + "/?user=direct"),
                Objects::nonNull)) {
      SqlSession direct = new SqlSession(connection);
      Map<String, String> expected = queryVariables(direct, allowedNames);
      assertThat(expected)
          .containsEntry("sync_binlog", "100")
          .containsEntry("innodb_flush_log_at_trx_commit", "2")
          .containsEntry("relay_log_recovery", "ON");
      for (String node : List.of(NODE_1, NODE_2)) {
        Map<String, String> actual =
            MysqlStatements.runQuery(
                cluster, node, session -> queryVariables(session, allowedNames));
        assertThat(actual).containsExactlyInAnyOrderEntriesOf(expected);
      }

      // TLS belongs to the identity: it follows database.tls.
      direct.executeStatement(
          type.equals("mysql")
              ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = ?, SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 0"
              : "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = ?, MASTER_USE_GTID = slave_pos, MASTER_SSL = 0",
          context.plan().getProcess(NODE_1).address().port());
      assertThat(MysqlStatements.runQuery(cluster, NODE_2, ServerDifferentialTest::queryChannel))
          .containsEntry("Connect_Retry", "60")
          .containsExactlyInAnyOrderEntriesOf(queryChannel(direct));
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static Map<String, String> queryVariables(SqlSession session, String skippedNames)
      throws SQLException {
    Map<String, String> values =
        new TreeMap<>(ServerVariables.querySystemVariables(session).values());
    values.keySet().removeIf(name -> name.matches(skippedNames));

    return values;
  }

  private static Map<String, String> queryChannel(SqlSession session) throws SQLException {
    Map<String, String> values = new TreeMap<>(session.queryRow("SHOW REPLICA STATUS").values());
    values.keySet().removeIf(name -> !name.matches(CHANNEL_SETTINGS));
    return values;
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private Process startDirectServer(Flavor flavor, Path directory, int port) throws IOException {
    Path script = Files.writeString(directory.resolve("init.sql"), "DO 0;\n");
    List<String> common =
        List.of(
            "--datadir=" + directory.resolve("data"),
            "--tmpdir=" + directory,
            "--user=" + System.getProperty("user.name"));
    for (List<String> install :
        flavor.listInstallCommands(
            Path.of(findProgram(flavor, flavor.getInstallProgram())),
            Path.of(findProgram(flavor, flavor.getServerProgram())),
            Stream.concat(Stream.of("--no-defaults"), common.stream()).toList(),
            script.toString())) {
      ServerPrograms.runProgram(install);
    }
    Files.writeString(
        script,
        "SET sql_log_bin = 0;\nCREATE USER direct@'127.0.0.1';\nGRANT ALL ON *.* TO direct@'127.0.0.1';\n");
    List<String> command =
        new ArrayList<>(
            List.of(
                findProgram(flavor, flavor.getServerProgram()),
                "--defaults-file=" + FILES.resolve("my.cnf"),
                "--defaults-group-suffix=.shop",
                "--bind-address=127.0.0.1",
                "--port=" + port,
                "--socket=server.sock",
                "--loose-mysqlx=OFF",
                "--init-file=" + script));
    command.addAll(common);
    return new ProcessBuilder(command)
        .directory(FILES.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output.log").toFile())
        .start();
  }

  private String findProgram(Flavor flavor, String name) {
    return ServerPrograms.findProgram(
            flavor.getType(), cluster.getContext().localConfiguration(), name)
        .toString();
  }
}
