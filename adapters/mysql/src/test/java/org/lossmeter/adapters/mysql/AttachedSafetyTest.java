package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.mysql.MysqlStatements.executeStatements;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;

@Tag("extended")
class AttachedSafetyTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void tableRemainsWhileAnotherNodeMaySendRows(String type, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type, "replication.mode=async");
    Flavor flavor = type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor();
    String table = MysqlStatements.getTableName(cluster);
    MysqlStatements.insertProbe(cluster, NODE_1, 1);
    MysqlStatements.awaitRowCount(cluster, NODE_2, 1);
    executeStatements(cluster, NODE_2, "STOP REPLICA", "SET GLOBAL read_only = OFF");

    try (AttachedMysqlAdmin admin = new AttachedMysqlAdmin(cluster.getContext(), flavor);
        SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(cluster.getContext()))) {
      UnreplicatedTransactions transactions = new UnreplicatedTransactions(pool, flavor, NODE_1);
      assertThat(transactions.mayExistOn(NODE_2)).isFalse();

      // On MariaDB, the primary's next transactions reuse and exceed the number of this one.
      MysqlStatements.insertProbe(cluster, NODE_2, 2);
      MysqlStatements.insertProbe(cluster, NODE_1, 3);
      MysqlStatements.insertProbe(cluster, NODE_1, 4);
      assertThatThrownBy(() -> admin.deleteProbeData(NODE_1)).hasMessageContaining(NODE_2);
      assertThat(MysqlStatements.queryText(cluster, NODE_1, "SELECT COUNT(*) FROM " + table))
          .isEqualTo("0");

      cluster.killNode(NODE_3);
      assertThat(transactions.mayExistOn(NODE_3)).isTrue();
    }
  }

  @Test
  void setupDropsAnEarlierAttemptsEmptiedTable(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb", "replication.mode=async");
    String emptied = "lossmeter_" + "a".repeat(16);
    String kept = "lossmeter_" + "b".repeat(16);
    executeStatements(
        cluster,
        NODE_1,
        "CREATE TABLE " + emptied + " (id INT)",
        "CREATE TABLE " + kept + " SELECT 1 AS id",
        "CREATE TABLE lossmeter_notes (id INT)");

    DatabaseLogin login = MysqlStatements.getLogin(cluster);
    // Bit 5 is the DROP privilege.
    executeStatements(
        cluster,
        NODE_1,
        "SET sql_log_bin = 0",
        "UPDATE mysql.global_priv SET priv = JSON_SET(priv, '$.access', JSON_VALUE(priv, '$.access') | 1 << 5) WHERE user = 'attached'",
        "FLUSH LOCAL PRIVILEGES");

    cluster.attachCluster(login, "replication.mode=async");

    assertThat(
            MysqlStatements.queryText(
                cluster,
                NODE_1,
                "SELECT GROUP_CONCAT(table_name) FROM information_schema.tables WHERE table_schema = 'lossmeter'"))
        .contains(kept, "lossmeter_notes")
        .doesNotContain(emptied);
  }

  /** One cluster serves the three checks, because its start takes most of the time. */
  @Test
  void setupCoversTheEndpointAndAToggledSourceFlag(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb");
    DatabaseLogin login = MysqlStatements.getLogin(cluster);

    checkToggledSourceFlag(login);
    executeStatements(cluster, NODE_2, "SET GLOBAL max_connections = 40");
    cluster.assertAttachRefused(
        "max_connections=40", login, "load.clients=60", "database.endpoint=" + NODE_1);
    cluster.killNode(NODE_3);
    cluster.startNode(NODE_3, "--skip-name-resolve=OFF");
    checkProxyIsRefused(login, directory);
  }

  private void checkToggledSourceFlag(DatabaseLogin login) throws IOException {
    for (boolean toggled : List.of(true, false)) {
      AdapterContext context =
          cluster.createAttachedContext(
              login,
              "load.clients=4",
              "fault.type=kill-9",
              "fault.count=2",
              "failover.toggle_semi_sync=" + toggled);
      try (AttachedMysqlAdmin admin = new AttachedMysqlAdmin(context, new MariadbFlavor())) {
        assertThat(admin.inspectCluster().replication().mode())
            .isEqualTo(toggled ? ReplicationMode.SEMI_SYNC : ReplicationMode.ASYNC);
      }
    }
  }

  private void checkProxyIsRefused(DatabaseLogin login, Path directory) throws IOException {
    AdapterContext context =
        cluster.createAttachedContext(login, "load.clients=4", "database.endpoint=" + NODE_1);
    AttachedCluster direct =
        context.localConfiguration().findCluster(context.plan().settings()).orElseThrow();
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      BlockingTasks.runAsync(() -> relayConnection(proxy, direct.nodes().get(0)));
      Map<String, Object> fields =
          Map.of(
              "nodes", direct.nodes(),
              "user", login.user(),
              "password_file", Objects.requireNonNull(direct.passwordFile()),
              "endpoints", Map.of(NODE_1, "127.0.0.1:" + proxy.getLocalPort()));
      LocalConfiguration configuration =
          LocalConfiguration.load(
              Files.write(
                  directory.resolve("local.yaml"),
                  Json.toBytes(Map.of("clusters", Map.of("test", fields)))));

      assertThatThrownBy(
              () -> Adapters.inspectConfiguration(context.plan().settings(), configuration))
          .hasMessageContaining(NODE_3 + " has max_connect_errors");
    }
  }

  /** Connects from an address that the server does not exempt from blocking. */
  private static void relayConnection(ServerSocket proxy, Endpoint target) throws IOException {
    try (Socket client = proxy.accept();
        Socket server =
            new Socket(target.host(), target.port(), InetAddress.getByName("127.0.0.2"), 0)) {
      BlockingTasks.runAsync(() -> server.getInputStream().transferTo(client.getOutputStream()));
      client.getInputStream().transferTo(server.getOutputStream());
    }
  }
}
