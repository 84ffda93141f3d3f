package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.testkit.ServerCluster;

/** lossmeter's own statements must not change what a disk fault destroys. */
@Tag("extended")
class MysqlDurabilityTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @CsvSource({"mysql, 2", "mariadb, 0"})
  void fenceSyncsNoRowsAndAPromotionSurvivesAPowerCut(
      String type, int flushMode, @TempDir Path directory) throws IOException {
    cluster.startCluster(
        directory,
        type,
        "replication.mode=async",
        "fault.type=cluster-power-cut",
        "database.settings.innodb_flush_log_at_trx_commit=" + flushMode,
        "database.settings.innodb_flush_log_at_timeout=2700");
    ClusterAdmin admin = cluster.getAdmin();
    MysqlStatements.insertProbe(cluster, NODE_1, 1);
    MysqlStatements.awaitRowCount(cluster, NODE_2, 1);
    MysqlStatements.awaitRowCount(cluster, NODE_3, 1);
    if (type.equals("mysql")) {
      // Every tool's promotion syncs InnoDB's log, so lossmeter's may too.
      long appliedLsn = queryStatus(NODE_3, "Innodb_redo_log_current_lsn");
      MysqlStatements.executeStatements(cluster, NODE_3, "STOP REPLICA", "RESET REPLICA ALL");
      assertThat(queryStatus(NODE_3, "Innodb_redo_log_flushed_to_disk_lsn"))
          .isGreaterThanOrEqualTo(appliedLsn);
    }
    long flushCount = queryStatus(NODE_2, "Com_flush");

    admin.fence(NODE_2, 2);
    assertThat(queryStatus(NODE_2, "Com_flush")).isEqualTo(flushCount);
    admin.promote(NODE_2, 2, List.of(), true);
    cluster.cutPower(NODE_2);
    cluster.startNode(NODE_2);

    assertThat(admin.getStatus(NODE_2).term()).isEqualTo(2);
  }

  @Test
  void replicaWithAnUnsyncedLogNeedsNoLogThatARestoreDeleted(@TempDir Path directory)
      throws IOException {
    cluster.startCluster(
        directory,
        "mariadb",
        "replication.mode=async",
        "fault.type=cluster-power-cut",
        "fault.count=2",
        "database.settings.sync_binlog=0");
    ClusterAdmin admin = cluster.getAdmin();
    MysqlStatements.insertProbe(cluster, NODE_1, 1);
    // The restore deletes the binary log of a node that does not replicate.
    MysqlStatements.executeStatements(cluster, NODE_2, "STOP REPLICA");
    cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR);
    MysqlStatements.runWithRetries(() -> admin.restoreReplication(NODE_1));
    MysqlStatements.insertProbe(cluster, NODE_1, 2);
    MysqlStatements.awaitRowCount(cluster, NODE_2, 2);

    cluster.cutPower(NODE_3);
    cluster.startNode(NODE_3);
    MysqlStatements.failOver(cluster, 2, NODE_2, NODE_3);
    MysqlStatements.insertProbe(cluster, NODE_2, 3);

    MysqlStatements.waitUntil(() -> admin.getStatus(NODE_3).applied().term() == 2);
  }

  private long queryStatus(String node, String variable) throws IOException {
    return MysqlStatements.runQuery(
        cluster,
        node,
        session -> session.queryRow("SHOW GLOBAL STATUS LIKE ?", variable).getLong("Value"));
  }
}
