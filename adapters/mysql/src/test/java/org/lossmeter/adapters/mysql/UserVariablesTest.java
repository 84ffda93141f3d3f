package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class UserVariablesTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void setupAcceptsAdjustedValuesAndRefusesAReplacedOne(String type, @TempDir Path directory)
      throws IOException {
    Files.writeString(
        directory.resolve("my.cnf"),
        """
        [mysqld]
        innodb_flush_log_at_trx_commit = 2
        innodb_buffer_pool_size = 130M
        innodb_io_capacity = 5000
        innodb_io_capacity_max = 1000
        open_files_limit = 10000000
        long_query_time = 0.5
        sql_mode = traditional
        transaction-isolation = read-committed
        performance_schema = OFF
        read_only
        master_retry_count = 7
        character_set_filesystem = latin1
        default_tmp_storage_engine = heap
        [mariadb]
        character-set-server = utf8
        collation-server = utf8_unicode_ci
        slave_parallel_mode = aggressive
        """);
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"), "configurations: {team: {server: my.cnf}}");
    cluster.startConfiguredCluster(
        directory,
        local,
        type,
        "database.configuration=team",
        "database.nodes=2",
        "failover.require_quorum=false");
    assertThat(MysqlStatements.queryText(cluster, NODE_2, "SELECT @@innodb_io_capacity"))
        .isEqualTo("1000");
    if (type.equals("mysql")) {
      // No variable has this option's name.
      assertThat(
              MysqlStatements.runQuery(
                      cluster, NODE_2, session -> session.queryRow("SHOW REPLICA STATUS"))
                  .values())
          .containsEntry("Source_Retry_Count", "7");
    }

    MysqlStatements.executeStatements(
        cluster, NODE_2, "SET GLOBAL character_set_filesystem = ascii");
    assertThatThrownBy(cluster.getAdmin()::initializeCluster)
        .hasMessageContainingAll(NODE_2, "character_set_filesystem");
    MysqlStatements.executeStatements(
        cluster, NODE_2, "SET GLOBAL character_set_filesystem = latin1");

    MysqlStatements.executeStatements(
        cluster, NODE_2, "SET GLOBAL innodb_flush_log_at_trx_commit = 1");

    assertThatThrownBy(cluster.getAdmin()::initializeCluster)
        .isInstanceOf(PermanentSetupException.class)
        .hasMessageContainingAll(NODE_2, "innodb_flush_log_at_trx_commit");
  }
}
