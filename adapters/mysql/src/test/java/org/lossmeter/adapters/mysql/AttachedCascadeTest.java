package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.mysql.MysqlStatements.runWithRetries;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;

@Tag("extended")
class AttachedCascadeTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void semiSyncCascadeIsRefused(String type, @TempDir Path directory) throws IOException {
    cluster.startCluster(directory, type);
    runWithRetries(() -> cluster.getObserver().confirmReplication(NODE_1));
    Endpoint upstream = cluster.getContext().plan().getProcess(NODE_2).address();
    String change =
        type.equals("mysql")
            ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s"
            : "CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %s";
    MysqlStatements.executeStatements(
        cluster,
        NODE_3,
        "STOP REPLICA",
        change.formatted(upstream.host(), upstream.port()),
        "START REPLICA");
    DatabaseLogin login = MysqlStatements.getLogin(cluster);

    String query =
        "SELECT COUNT(*) FROM information_schema.processlist WHERE command LIKE 'Binlog Dump%'";
    MysqlStatements.waitUntil(() -> !MysqlStatements.queryText(cluster, NODE_2, query).equals("0"));

    cluster.awaitAttachRefusal("database-2 has a replica of its own", login);

    // The receiver of NODE_2 keeps its semi-sync session, so the primary counts one session, and
    // NODE_3 is the one confirming replica. A session that a moved replica left has that effect
    // too.
    String flag = type.equals("mysql") ? "replica" : "slave";
    MysqlStatements.executeStatements(
        cluster, NODE_2, "SET GLOBAL rpl_semi_sync_%s_enabled = OFF".formatted(flag));
    assertThat(
            MysqlStatements.runQuery(cluster, NODE_1, SemiSyncStatus::queryStatus).replicaCount())
        .isPositive();
    cluster.awaitAttachRefusal("database-2 has a replica of its own", login);
  }
}
