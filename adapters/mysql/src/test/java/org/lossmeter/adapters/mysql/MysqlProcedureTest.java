package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class MysqlProcedureTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void commitOfATransactionThatAProcedureBeganIsNoAck(@TempDir Path directory) throws IOException {
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
        sql:
          audit:
            setup: ["CREATE PROCEDURE IF NOT EXISTS audit() DO 0"]
            transaction: ["CALL audit()"]
        """);
    cluster.startConfiguredCluster(directory, local, "mariadb", "load.sql=audit");
    assertThat(awaitReply(cluster.sendWrite(NODE_1, "a committed write")))
        .isEqualTo("ACKNOWLEDGED");
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        "CREATE OR REPLACE PROCEDURE audit() BEGIN ROLLBACK; START TRANSACTION; END");

    assertThat(awaitReply(cluster.sendWrite(NODE_1, "a write that is rolled back")))
        .isEqualTo("closed");
    assertThat(cluster.readValues(NODE_1)).containsExactly("a committed write");
    assertThatThrownBy(cluster.getAdmin()::initializeCluster)
        .isInstanceOf(PermanentSetupException.class)
        .hasMessageContaining("commits or rolls back");
  }

  @Test
  void setupTriesTheTransactionAsTheLoadRunsIt(@TempDir Path directory) throws IOException {
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
        sql:
          audit:
            setup:
              - CREATE DATABASE IF NOT EXISTS shop
              - CREATE TABLE IF NOT EXISTS shop.audit (id INT)
            transaction: ["INSERT INTO shop.audit VALUES (1)"]
        """);
    cluster.startConfiguredCluster(directory, local, "mariadb", "load.sql=audit");
    assertThat(awaitReply(cluster.sendWrite(NODE_1, "a write to another schema")))
        .isEqualTo("ACKNOWLEDGED");

    MysqlStatements.executeStatements(
        cluster, NODE_1, "REVOKE ALL PRIVILEGES, GRANT OPTION FROM " + NodeSchema.LOAD_USER);

    assertThatThrownBy(cluster.getAdmin()::initializeCluster)
        .isInstanceOf(PermanentSetupException.class);
  }
}
