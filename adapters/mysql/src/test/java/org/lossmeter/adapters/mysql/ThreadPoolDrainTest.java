package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class ThreadPoolDrainTest {
  private static final String STALL_LIMIT_MILLIS = "3600000";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void repointedReplicaConnectsThroughABlockedThreadPool(@TempDir Path directory)
      throws IOException {
    cluster.startCluster(
        directory,
        "mariadb",
        "database.settings={thread_handling: pool-of-threads, thread_pool_size: 1}");
    ClusterAdmin admin = cluster.getAdmin();
    admin.fence(NODE_2, 2);
    admin.fence(NODE_3, 2);
    cluster.killNode(NODE_1);
    admin.promote(NODE_2, 2, List.of(NODE_3), /* applyBacklog= */ true);
    List<Runnable> writes = new ArrayList<>();
    for (byte key = 0; key < 32; key++) {
      writes.add(
          cluster.prepareWrite(
              NODE_2, new byte[] {key}, new byte[] {key}, new RecordingListener()));
    }
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(cluster.getContext()))) {
      pool.runUpdate(
          NODE_2,
          TIMEOUT,
          session ->
              session.executeStatement(
                  "SET GLOBAL thread_pool_stall_limit = " + STALL_LIMIT_MILLIS));
      writes.forEach(Runnable::run);
      await().atMost(TIMEOUT).until(() -> queryStatus(pool).hasWaitingCommit());
      long confirmedCount = queryStatus(pool).confirmedCommitCount();

      // On an overloaded machine, the replica's login can outlast the drain of one repoint.
      await()
          .atMost(TIMEOUT)
          .ignoreException(IOException.class)
          .until(
              () -> {
                admin.repoint(NODE_3, 2, NODE_2);
                return queryStatus(pool).confirmedCommitCount() > confirmedCount;
              });

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(queryStallLimit(pool)).isEqualTo(STALL_LIMIT_MILLIS));
    }
  }

  private static SemiSyncStatus queryStatus(SqlSessionPool pool) throws IOException {
    return pool.runQuery(NODE_2, TIMEOUT, SemiSyncStatus::queryStatus);
  }

  private static String queryStallLimit(SqlSessionPool pool) throws IOException {
    return pool.runQuery(
        NODE_2, TIMEOUT, session -> session.queryText("SELECT @@thread_pool_stall_limit"));
  }
}
