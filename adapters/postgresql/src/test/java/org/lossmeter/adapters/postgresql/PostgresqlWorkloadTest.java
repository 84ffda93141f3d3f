package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.AccountBalance;

@Tag("extended")
@Tag("postgresql")
class PostgresqlWorkloadTest {
  private static final String PROBE = "identity-123";
  private static final String[] SETTINGS = {
    "database.tls=true", "load.workload=transfer", "load.accounts=5", "load.retries=1"
  };

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "postgresql", SETTINGS);
  }

  @Test
  void retryThatMeetsItsUnreplicatedRowIsAnAckThatFailoverLoses() throws Exception {
    cluster.getAdmin().restoreReplication(NODE_1);
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    RecordingListener firstAttempt = cluster.sendWrite(NODE_1, PROBE);
    try (SqlSessionPool pool =
            new SqlSessionPool(PostgresqlConnector.forAdministration(cluster.getContext()));
        RowReader reader = cluster.createRowReader()) {
      String sql =
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
      await()
          .atMost(TIMEOUT)
          .until(
              () -> !pool.runQuery(NODE_1, TIMEOUT, session -> session.queryRows(sql)).isEmpty());
      assertThat(awaitReply(firstAttempt)).isEqualTo("closed");

      assertThat(awaitReply(cluster.sendWrite(NODE_1, PROBE))).isEqualTo("ACKNOWLEDGED");
      assertThat(cluster.readValues(NODE_1)).containsExactly(PROBE);
      assertThat(reader.readBalances(NODE_1))
          .extracting(AccountBalance::transferCount)
          .containsExactlyInAnyOrder(1L, 1L, 0L, 0L, 0L);

      cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);
      assertThat(cluster.readValues(NODE_2)).isEmpty();
      assertThat(reader.readBalances(NODE_2))
          .extracting(AccountBalance::transferCount)
          .containsOnly(0L);
    }
  }

  @Test
  void loadOfAnAttachedClusterGoesToItsEndpoint() throws Exception {
    DatabaseLogin login =
        new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
    String[] overrides = {"database.tls=true", "database.endpoint=" + NODE_1};
    cluster.attachCluster(login, overrides);
    try (LoadSession load = new LoadSession(cluster.createAttachedContext(login, overrides))) {
      assertThat(awaitReply(load.sendWrite(NODE_2, PROBE))).isEqualTo("ACKNOWLEDGED");
    }
  }
}
