package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.mysql.MysqlStatements.executeStatements;
import static org.lossmeter.adapters.mysql.MysqlStatements.queryText;
import static org.lossmeter.adapters.mysql.MysqlStatements.runWithRetries;
import static org.lossmeter.adapters.mysql.MysqlStatements.waitUntil;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.testkit.ServerCluster;

/** A replica applies a statement with its own value of each option that the binary log omits. */
@Tag("extended")
class ReplicaDefaultsTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @CsvSource({"mariadb, sql_safe_updates = 1", "mysql, default_storage_engine = MyISAM"})
  void accountsReachTheReplicas(String type, String option, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type);
    setOption(type, option);

    runWithRetries(
        () ->
            cluster.attachCluster(
                MysqlStatements.getLogin(cluster), "load.workload=transfer", "load.accounts=10"));

    String table = AccountTable.forAttempt("0123456789abcdef").name();
    String query = "SELECT COUNT(*) FROM " + table;
    waitUntil(() -> "10".equals(queryText(cluster, NODE_3, query)));
    assertThat(queryEngine(NODE_3, table)).isEqualTo("InnoDB");
  }

  @Test
  void userSetupRunsAsOnTheReplicas(@TempDir Path directory) throws IOException {
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
            sql:
              audit:
                setup: ["CREATE TABLE IF NOT EXISTS audit (id INT)", "DELETE FROM audit"]
                transaction: ["SELECT 1"]
            """);
    cluster.startConfiguredCluster(directory, local, "mariadb", "load.sql=audit");
    executeStatements(cluster, NODE_1, "DROP TABLE audit");
    setOption("mariadb", "sql_safe_updates = 1, GLOBAL default_storage_engine = Aria");

    assertThatThrownBy(cluster.getAdmin()::initializeCluster)
        .hasMessageContaining("statement 2 of sql.audit.setup");

    assertThat(queryEngine(NODE_1, "audit")).isEqualTo("Aria");
  }

  private String queryEngine(String node, String table) throws IOException {
    return queryText(
        cluster,
        node,
        "SELECT engine FROM information_schema.tables WHERE table_name = '" + table + "'");
  }

  private void setOption(String type, String option) throws IOException {
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      executeStatements(cluster, node, "SET GLOBAL " + option);
    }
    if (type.equals("mariadb")) {
      executeStatements(cluster, NODE_1, "SET GLOBAL binlog_format = MIXED");
    }
    for (String node : List.of(NODE_2, NODE_3)) {
      executeStatements(cluster, node, "STOP REPLICA", "START REPLICA");
    }
  }
}
