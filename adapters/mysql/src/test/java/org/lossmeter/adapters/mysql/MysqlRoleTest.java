package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.testkit.ServerCluster;

/** Failovers must run the user's options as they are, also where that loses writes. */
@Tag("extended")
class MysqlRoleTest {
  private static final String FILE =
      """
      [mysqld]
      log_bin = binlog
      default_time_zone = 'Europe/Berlin'
      plugin_load_add = semisync_source.so;semisync_replica.so
      loose_rpl_semi_sync_source_enabled = ON
      loose_rpl_semi_sync_replica_enabled = ON
      loose_rpl_semi_sync_source_timeout = 600000
      log_slave_updates = OFF
      [mariadb]
      rpl_semi_sync_master_enabled = ON
      rpl_semi_sync_slave_enabled = ON
      rpl_semi_sync_master_timeout = 600000
      """;

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void successorHasFallenBackAndLogsOnlyItsOwnWrites(String type, @TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("my.cnf"), FILE);
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"), "configurations: {team: {server: my.cnf}}");
    cluster.startConfiguredCluster(
        directory, local, type, "database.configuration=team", "fault.count=2");
    ClusterAdmin admin = cluster.getAdmin();
    assertThat(
            MysqlStatements.queryText(
                cluster,
                NODE_1,
                "SELECT CONCAT(FROM_UNIXTIME(1735689600), ' ', FROM_UNIXTIME(1751328000))"))
        .isEqualTo("2025-01-01 01:00:00 2025-07-01 02:00:00");
    MysqlStatements.insertProbe(cluster, NODE_1, 1);
    MysqlStatements.awaitRowCount(cluster, NODE_3, 1);
    admin.fence(NODE_3, 2);
    MysqlStatements.insertProbe(cluster, NODE_1, 2);
    cluster.killNode(NODE_1);

    admin.fence(NODE_2, 2);
    admin.promote(NODE_2, 2, List.of(NODE_3), true);

    assertThat(MysqlStatements.runQuery(cluster, NODE_2, SemiSyncStatus::queryStatus).active())
        .isFalse();
    assertThat(
            MysqlStatements.runQuery(cluster, NODE_2, ServerVariables::querySemiSyncVariables)
                .values())
        .containsEntry(ServerVariables.SOURCE_ENABLED, "ON")
        .containsEntry(ServerVariables.TIMEOUT, "600000");
    MysqlStatements.insertProbe(cluster, NODE_2, 3);
    assertThat(MysqlStatements.readLogValues(cluster.createRowReader(), NODE_2)).hasSize(1);

    admin.repoint(NODE_3, 2, NODE_2);
    for (String node : List.of(NODE_1, NODE_3)) {
      assertThat(cluster.restoreNode(node, NODE_2, RowReader.NO_CURSOR))
          .noneMatch(observation -> observation.kind().isDamage());
      MysqlStatements.awaitRowCount(cluster, node, 3);
    }
    MysqlStatements.runWithRetries(
        () -> {
          // Semi-sync resumes with the first commit that a replica confirms.
          MysqlStatements.executeStatements(cluster, NODE_2, NodeSchema.EMPTY_COMMIT);
          admin.restoreReplication(NODE_2);
          admin.confirmReplication(NODE_2);
        });
  }
}
