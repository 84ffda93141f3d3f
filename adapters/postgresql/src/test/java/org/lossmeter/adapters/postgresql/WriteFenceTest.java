package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.postgresql.jdbc.PreferQueryMode;

@Tag("extended")
@Tag("postgresql")
class WriteFenceTest {
  private static final String INSERT = "INSERT INTO payments VALUES (1, 1)";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void onlyAPromotedNodeCommitsAReadWriteTransaction(@TempDir Path directory) throws Exception {
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
            applications:
              payments:
                command: [cat]
                setup: ["CREATE TABLE IF NOT EXISTS payments (client_id INT, sequence BIGINT)"]
                read: SELECT client_id, sequence FROM payments
            """);
    cluster.startConfiguredCluster(
        directory, localFile, "postgresql", "load.application=payments", "replication.mode=async");
    ClusterAdmin admin = cluster.getAdmin();
    commitStatement(NODE_1, INSERT);
    commitStatement(NODE_1, "CREATE TABLE \"Later Table\" AS SELECT 1 AS amount");

    try (Connection open = openConnection(NODE_1)) {
      executeSql(open, "BEGIN READ WRITE; " + INSERT);
      admin.fence(NODE_1, 2);

      assertThatExceptionOfType(SQLException.class).isThrownBy(() -> executeSql(open, "COMMIT"));
    }
    for (String sql :
        List.of(
            INSERT,
            "DELETE FROM payments",
            "UPDATE \"Later Table\" SET amount = 2",
            "CREATE TABLE refunds AS SELECT 1")) {
      assertThatExceptionOfType(SQLException.class)
          .as(sql)
          .isThrownBy(() -> commitStatement(NODE_1, sql))
          .returns("25006", SQLException::getSQLState);
    }

    admin.promote(NODE_1, 2, List.of(NODE_2), true);
    commitStatement(NODE_1, INSERT);
    try (Connection connection = openConnection(NODE_1)) {
      assertThat(new SqlSession(connection).queryText("SELECT count(*) FROM payments"))
          .isEqualTo("2");
    }
  }

  private Connection openConnection(String node) throws SQLException {
    return new PostgresqlConnector(cluster.getContext(), "payments", PreferQueryMode.SIMPLE, null)
        .openConnection(node, TIMEOUT);
  }

  private void commitStatement(String node, String sql) throws SQLException {
    try (Connection connection = openConnection(node)) {
      executeSql(connection, "BEGIN READ WRITE; " + sql + "; COMMIT");
    }
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
