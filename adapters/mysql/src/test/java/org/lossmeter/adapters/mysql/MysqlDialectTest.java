package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class MysqlDialectTest {
  private static final List<String> UNSAFE_DEFAULTS =
      List.of(
          "SET GLOBAL init_connect = 'SET autocommit = 0'",
          "SET GLOBAL init_connect = 'START TRANSACTION'",
          "SET GLOBAL completion_type = 'CHAIN'",
          "SET GLOBAL completion_type = 'RELEASE'",
          "SET GLOBAL init_connect = '', GLOBAL autocommit = 0");

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void ackIsALoggedCommitAndCancelEndsABlockedInsert(String type, @TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, type);
    AdapterContext context = cluster.getContext();
    String table = ProbeTable.forAttempt(context.plan().attemptId()).name();
    MysqlConnector connector = MysqlConnector.forAdmin(context);
    try (Connection primaryConnection = connector.openConnection(NODE_1, TIMEOUT);
        Connection replicaConnection = connector.openConnection(NODE_2, TIMEOUT);
        LoadSession load = new LoadSession(context)) {
      SqlSession primary = new SqlSession(primaryConnection);
      SqlSession replica = new SqlSession(replicaConnection);

      int rowCount = 0;
      for (String unsafeDefault : UNSAFE_DEFAULTS) {
        primary.executeStatement(unsafeDefault);
        assertThat(awaitReply(load.sendWrite(NODE_1, "row")))
            .as(unsafeDefault)
            .isEqualTo("ACKNOWLEDGED");
        await(unsafeDefault)
            .atMost(TIMEOUT)
            .until(
                () -> replica.queryText("SELECT COUNT(*) FROM " + table),
                Integer.toString(++rowCount)::equals);
      }

      primary.executeStatement("LOCK TABLES " + table + " WRITE");
      RecordingListener blocked = load.sendWrite(NODE_1, "blocked");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  primary.queryText(
                      "SELECT COUNT(*) FROM information_schema.processlist WHERE state LIKE 'Waiting for table%'"),
              "1"::equals);
      assertThat(load.cancelWrite()).isTrue();
      assertThat(awaitReply(blocked)).isEqualTo("closed");

      // On MariaDB, the admin account cannot grant the privilege that this default needs.
      if (type.equals("mysql")) {
        primary.executeStatement("UNLOCK TABLES");
        primary.executeStatement("GRANT SESSION_VARIABLES_ADMIN ON *.* TO " + NodeSchema.LOAD_USER);
        primary.executeStatement("SET GLOBAL init_connect = 'SET sql_log_bin = 0'");
        assertThatThrownBy(() -> load.sendWrite(NODE_1, "unlogged"))
            .hasMessageContaining("sql_log_bin is OFF in a new session");
      }
    }
  }
}
