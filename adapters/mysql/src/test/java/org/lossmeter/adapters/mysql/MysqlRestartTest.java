package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.server.CommandTool;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.testkit.ServerCluster;

/** Restarts servers whose file has neither {@code read_only} nor {@code skip_replica_start}. */
@Tag("extended")
class MysqlRestartTest {
  private static final String LOCK_FILE_SUFFIX = "-data/server/data/server.sock.lock";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void nodeResumesItsRoleUnlessARestoreStartsIt(String type, @TempDir Path directory)
      throws IOException {
    cluster.startConfiguredCluster(
        directory,
        Path.of("src/test/resources/differential/local.yaml").toAbsolutePath(),
        type,
        "database.configuration=team",
        "database.nodes=2",
        "failover.require_quorum=false",
        "failover.toggle_semi_sync=true",
        "fault.count=2");
    ClusterAdmin admin = cluster.getAdmin();

    cluster.killNode(NODE_2);
    if (type.equals("mysql")) {
      // A running process now has the PID in the killed server's lock file.
      Files.write(
          directory.resolve(NODE_2 + LOCK_FILE_SUFFIX),
          Files.readAllBytes(directory.resolve(NODE_1 + LOCK_FILE_SUFFIX)));
    }
    cluster.startNode(NODE_2);
    MysqlStatements.executeStatements(
        cluster, NODE_1, "DROP TABLE IF EXISTS first_table", "DROP TABLE IF EXISTS second_table");
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.getStatus(NODE_2).applied(), admin.getStatus(NODE_1).applied()::equals);
    assertThat(admin.getStatus(NODE_2).primary()).isFalse();
    assertThat(hasSourceFlag(NODE_2)).isFalse();

    cluster.killNode(NODE_1);
    cluster.startNode(NODE_1);
    assertThat(admin.getStatus(NODE_1).primary()).isTrue();
    assertThat(hasSourceFlag(NODE_1)).isTrue();
    if (type.equals("mariadb")) {
      assertThat(MysqlStatements.queryText(cluster, NODE_1, "SELECT @@gtid_domain_id"))
          .isEqualTo("1");
    }

    cluster.killNode(NODE_1);
    admin.promote(NODE_2, 2, List.of(NODE_1), true);
    assertThat(hasSourceFlag(NODE_2)).isTrue();
    assertThat(MysqlStatements.runQuery(cluster, NODE_2, SemiSyncStatus::queryStatus).active())
        .isTrue();
    cluster.restoreNode(NODE_1, NODE_2, RowReader.NO_CURSOR);
    assertThat(MysqlStatements.runQuery(cluster, NODE_1, NodeControl::isWritable)).isFalse();

    cluster.killNode(NODE_1);
    cluster.startNode(NODE_1);
    assertThat(admin.getStatus(NODE_1).primary()).isFalse();
  }

  @Test
  void serverThatAToolRestartsIsWritable(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("my.cnf"), "[mysqld]\nlog_bin = binlog\nlog_slave_updates = ON\n");
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
            configurations: {ours: {server: [my.cnf]}}
            failover_tools: {ours: {start: [sleep, infinity]}}
            """);
    cluster.startConfiguredCluster(
        directory, localFile, "mariadb", "database.configuration=ours", "failover.tool=ours");
    Path controlDirectory =
        directory.resolve(NODE_1 + "-data/server/" + CommandTool.DIRECTORY + "/.lossmeter");

    ServerPrograms.runProgram(
        List.of("sh", controlDirectory.resolve("lossmeter-server").toString(), "restart", "KILL"));

    MysqlStatements.runWithRetries(() -> cluster.getAdmin().getStatus(NODE_1));
    assertThat(cluster.getAdmin().getStatus(NODE_1).primary()).isTrue();
  }

  private boolean hasSourceFlag(String node) throws IOException {
    return MysqlStatements.runQuery(cluster, node, ServerVariables::querySemiSyncVariables)
        .isEnabled(ServerVariables.SOURCE_ENABLED);
  }
}
