package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class UserTableCopierTest {
  private static final String ROWS_QUERY =
      "SELECT id, HEX(note), HEX(content), amount, ratio + 0e0, UNIX_TIMESTAMP(created), document, HEX(flags), state, doubled, counter FROM shop.`odd ?``name` ORDER BY id";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mariadb", "mysql"})
  void copiesEveryValueAndRunsNoTrigger(String type, @TempDir Path directory) throws Exception {
    cluster.startCluster(
        directory, type, "database.nodes=2", "fault.type=none", "replication.mode=async");
    SqlConnector connector = MysqlConnector.forReads(cluster.getContext());
    try (Connection primary = connector.openConnection(NODE_1, ServerCluster.TIMEOUT);
        Connection replica = connector.openConnection(NODE_2, ServerCluster.TIMEOUT);
        Statement statement = primary.createStatement()) {
      for (String sql :
          List.of(
              "SET SESSION sql_log_bin = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'",
              "CREATE DATABASE shop",
              """
              CREATE TABLE shop.`odd ?``name` (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(9) CHARSET latin1,
                content BLOB, amount DECIMAL(30, 10), ratio FLOAT, created TIMESTAMP(6) NULL, document JSON, flags BIT(9),
                state ENUM('2', '1'), doubled INT AS (counter * 2), counter INT)
              """,
              "CREATE TRIGGER shop.count_insert BEFORE INSERT ON shop.`odd ?``name` FOR EACH ROW SET NEW.counter = NEW.counter + 1",
              """
              INSERT INTO shop.`odd ?``name` (id, note, content, amount, ratio, created, document, flags, state, counter) VALUES
                (0, _latin1 x'e9', x'00ff275c', 12345678901234567890.0123456789, 1.2345678, '2024-03-31 02:30:00.000001',
                  JSON_OBJECT('a', _utf8mb4 x'c3a9'), b'100000001', '1', 1),
                (5, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
              """)) {
        statement.execute(sql);
      }

      assertThat(
              new UserTableCopier(
                      connector, cluster.getContext().plan().attemptId(), NODE_1, NODE_2)
                  .copyTables(session -> "GTIDs"))
          .isEqualTo("GTIDs");
      SqlSession copy = new SqlSession(replica);
      assertThat(copy.queryRows(ROWS_QUERY))
          .hasSize(2)
          .isEqualTo(new SqlSession(primary).queryRows(ROWS_QUERY));
      assertThat(copy.queryRows("SHOW TRIGGERS FROM shop")).hasSize(1);
    }
  }
}
