package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.observation.RestoreObservation;

@Tag("extended")
class UserTableCopierTest {
  private static final int WRITER_COUNT = 6;
  private static final String ROWS_QUERY =
      "SELECT id, HEX(note), HEX(content), amount, ratio + 0e0, UNIX_TIMESTAMP(created), document, JSON_TYPE(JSON_EXTRACT(document, '$.b[0]')), JSON_TYPE(JSON_EXTRACT(document, '$.b[1]')), JSON_TYPE(JSON_EXTRACT(document, '$.b[2]')), JSON_TYPE(JSON_EXTRACT(document, '$.b[3]')), HEX(flags), state, doubled, counter FROM shop.`odd ?``name` ORDER BY id";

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
                  JSON_OBJECT('a', _utf8mb4 x'c3a9', 'b', JSON_ARRAY(NOW(3), CURDATE(), CURTIME(), '2024-03-31'), 'c "?', x'41'), b'100000001', '1', 1),
                (5, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
              """)) {
        statement.execute(sql);
      }

      assertThat(createCopier().copyTables(session -> "GTIDs")).isEqualTo("GTIDs");
      SqlSession copy = new SqlSession(replica);
      assertThat(copy.queryRows(ROWS_QUERY))
          .hasSize(2)
          .isEqualTo(new SqlSession(primary).queryRows(ROWS_QUERY));
      assertThat(copy.queryRows("SHOW TRIGGERS FROM shop")).hasSize(1);
    }
  }

  /** The write that waits for the copy's lock is after the snapshot, so it must not be copied. */
  @ParameterizedTest
  @CsvSource({"mariadb, Aria", "mysql, MyISAM"})
  void copiesANonTransactionalTableAsOfTheSnapshot(
      String type, String engine, @TempDir Path directory) throws Exception {
    cluster.startCluster(
        directory, type, "database.nodes=2", "fault.type=none", "replication.mode=async");
    executeUnlogged(
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY) ENGINE=" + engine,
        "CREATE TRIGGER shop.keep_id BEFORE INSERT ON shop.orders FOR EACH ROW SET NEW.id = NEW.id",
        "INSERT INTO shop.orders VALUES (1)");
    FutureTask<?> laterWrite =
        new FutureTask<>(
            () -> {
              executeUnlogged("INSERT INTO shop.orders VALUES (2)");
              return "";
            });
    String waitingQuery =
        "SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'INSERT INTO shop%'";

    createCopier()
        .copyTables(
            session -> {
              new Thread(laterWrite).start();
              Polling.awaitCondition(
                  "the later write",
                  ServerCluster.TIMEOUT,
                  SQLException::new,
                  () -> session.queryText(waitingQuery).equals("1"));
              return "GTIDs";
            });

    laterWrite.get();
    assertThat(MysqlStatements.queryText(cluster, NODE_2, "SELECT SUM(id) FROM shop.orders"))
        .isEqualTo("1");
  }

  @Test
  void rewindCopiesVersionedTablesAndFailsIfTheReadStillDiffers(@TempDir Path directory)
      throws IOException {
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            """
            applications:
              shop:
                command: [cat]
                setup:
                  - CREATE SEQUENCE IF NOT EXISTS ids NOCACHE
                  - CREATE TABLE IF NOT EXISTS orders (id INT PRIMARY KEY DEFAULT NEXTVAL(ids), client_id INT) WITH SYSTEM VERSIONING
                read: SELECT client_id, id FROM orders FOR SYSTEM_TIME ALL
            """);
    cluster.startConfiguredCluster(
        directory,
        localFile,
        "mariadb",
        "database.nodes=2",
        "fault.type=none",
        "replication.mode=async",
        "load.application=shop");
    executeUnlogged(
        "CREATE SEQUENCE IF NOT EXISTS ids NOCACHE",
        "CREATE TABLE IF NOT EXISTS orders (id INT PRIMARY KEY DEFAULT NEXTVAL(ids), client_id INT) WITH SYSTEM VERSIONING",
        "INSERT INTO orders (client_id) VALUES (5), (5)");
    MysqlStatements.executeStatements(cluster, NODE_2, "STOP REPLICA");

    cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR);

    assertThat(MysqlStatements.queryText(cluster, NODE_2, "SELECT COUNT(*) FROM orders"))
        .isEqualTo("2");
    assertThat(MysqlStatements.queryText(cluster, NODE_2, "SELECT next_not_cached_value FROM ids"))
        .isEqualTo("3");

    // The deleted row remains only in the history, which is not copied.
    executeUnlogged("DELETE FROM orders WHERE id = 1");
    MysqlStatements.executeStatements(cluster, NODE_2, "STOP REPLICA");

    assertThatThrownBy(() -> cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR))
        .hasMessageContaining("applications.shop.read returns different rows on database-2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mariadb", "mysql"})
  void overlappingWritersStarveNeitherTheCopyNorTheRead(String type, @TempDir Path directory)
      throws Exception {
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "applications: {shop: {command: [cat], read: 'SELECT 5, id FROM orders', setup: ['CREATE TABLE IF NOT EXISTS orders (id INT) ENGINE=MyISAM']}}");
    cluster.startConfiguredCluster(
        directory,
        localFile,
        type,
        "database.nodes=2",
        "fault.type=none",
        "replication.mode=async",
        "load.application=shop");
    executeUnlogged("INSERT INTO orders VALUES (1)");
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (int index = 0; index < WRITER_COUNT; index++) {
        threads.execute(this::updateUntilInterrupted);
      }
      String query =
          "SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'UPDATE orders%'";
      MysqlStatements.waitUntil(
          () ->
              Integer.toString(WRITER_COUNT)
                  .equals(MysqlStatements.queryText(cluster, NODE_1, query)));
      List<Long> sequences = new CopyOnWriteArrayList<>();

      MysqlStatements.runWithRetries(() -> createCopier().copyTables(session -> "GTIDs"));
      MysqlStatements.runWithRetries(
          () ->
              ApplicationSupport.of(cluster.getContext().plan().settings())
                  .readApplicationRows(
                      cluster.getContext(),
                      NODE_1,
                      (clientId, sequence) -> sequences.add(sequence)));

      assertThat(sequences).containsExactly(1L);
    } finally {
      threads.shutdownNow();
    }
  }

  private void updateUntilInterrupted() {
    try (Connection connection =
        MysqlConnector.forAdmin(cluster.getContext())
            .openConnection(NODE_1, ServerCluster.TIMEOUT)) {
      SqlSession session = new SqlSession(connection);
      session.executeStatement("SET SESSION sql_log_bin = 0");
      while (!Thread.currentThread().isInterrupted()) {
        session.executeStatement("UPDATE orders SET id = id + SLEEP(0.05)");
      }
    } catch (SQLException ended) {
      // The test has stopped the server.
    }
  }

  /** The replica loses rows, then its table's index file, and then the table. */
  @Test
  void restoreReportsTheApplicationsMissingRowsBeforeItCopiesThem(@TempDir Path directory)
      throws IOException {
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "applications: {shop: {command: [cat], read: 'SELECT 5, id FROM orders', setup: ['CREATE TABLE IF NOT EXISTS orders (id INT) ENGINE=MyISAM']}}");
    cluster.startConfiguredCluster(
        directory,
        localFile,
        "mariadb",
        "database.nodes=2",
        "fault.type=none",
        "replication.mode=async",
        "load.application=shop");
    MysqlStatements.executeStatements(cluster, NODE_2, "STOP REPLICA");
    insertOrder(1);
    assertThat(restoreAndListDamage()).as("a replica that only lags").isEmpty();

    MysqlStatements.executeStatements(
        cluster, NODE_2, "STOP REPLICA", "SET sql_log_bin = 0", "DELETE FROM orders");
    insertOrder(2);
    assertThat(restoreAndListDamage()).containsExactly(1L);

    MysqlStatements.executeStatements(cluster, NODE_2, "FLUSH LOCAL TABLES");
    Files.write(directory.resolve(NODE_2 + "-data/server/data/lossmeter/orders.MYI"), new byte[0]);
    assertThat(restoreAndListDamage()).containsExactly(0L);

    MysqlStatements.executeStatements(cluster, NODE_2, "SET sql_log_bin = 0", "DROP TABLE orders");
    assertThat(restoreAndListDamage()).containsExactly(2L);
  }

  @Test
  void errantRowThatCollidesWithAnIgnoredInsertIsNoDamage(@TempDir Path directory)
      throws IOException {
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "applications: {shop: {command: [cat], read: 'SELECT 5, id FROM orders', setup: ['CREATE TABLE IF NOT EXISTS orders (id INT, row_key INT PRIMARY KEY)']}}");
    cluster.startConfiguredCluster(
        directory,
        localFile,
        "mariadb",
        "database.nodes=2",
        "database.settings.binlog_format=MIXED",
        "fault.type=none",
        "replication.mode=async",
        "load.application=shop");
    MysqlStatements.executeStatements(cluster, NODE_1, "INSERT INTO orders VALUES (1, 1)");
    assertThat(restoreAndListDamage()).isEmpty();
    String errantDomain = "SET gtid_domain_id = 4000";
    MysqlStatements.executeStatements(
        cluster, NODE_2, "STOP REPLICA", errantDomain, "INSERT INTO orders VALUES (2, 2)");
    MysqlStatements.executeStatements(cluster, NODE_1, "INSERT IGNORE INTO orders VALUES (3, 2)");

    assertThat(restoreAndListDamage()).as("a node that has only diverged").isEmpty();
    assertThat(MysqlStatements.queryText(cluster, NODE_2, "SELECT SUM(id) FROM orders"))
        .isEqualTo("4");

    MysqlStatements.executeStatements(
        cluster,
        NODE_2,
        "STOP REPLICA",
        errantDomain,
        "INSERT INTO orders VALUES (4, 4)",
        "SET sql_log_bin = 0",
        "DELETE FROM orders WHERE id = 1");
    IdentitySet required = new IdentitySet();
    required.add(5, 1, 1);
    required.add(5, 3, 3);
    IdentitySet abandoned = new IdentitySet();
    abandoned.add(5, 4, 4);
    ExpectedRows expected = new ExpectedRows(required, new IdentitySet(), abandoned, abandoned);
    assertThat(restoreAndListDamage(expected))
        .as("rows that the diverged node lost")
        .containsExactly(1L);
  }

  @Test
  void rewindCopiesAToolsTableDespiteItsSuperReadOnly(@TempDir Path directory) throws IOException {
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"), "failover_tools: {ours: {start: [sleep, infinity]}}");
    cluster.startConfiguredCluster(
        directory, localFile, "mysql", "failover.tool=ours", "replication.mode=async");
    MysqlStatements.executeStatements(
        cluster, NODE_2, "STOP REPLICA", "SET GLOBAL super_read_only = ON");
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        "CREATE DATABASE percona",
        "CREATE TABLE percona.heartbeat (id INT PRIMARY KEY)",
        "INSERT INTO percona.heartbeat VALUES (7)");

    cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR);
    cluster.getAdmin().setApplyStalled(NODE_2, true);

    assertThat(
            MysqlStatements.queryText(
                cluster,
                NODE_2,
                "SELECT CONCAT(id, ' ', @@super_read_only) FROM percona.heartbeat"))
        .isEqualTo("7 1");
  }

  private void insertOrder(int id) throws IOException {
    MysqlStatements.executeStatements(cluster, NODE_1, "INSERT INTO orders VALUES (" + id + ")");
  }

  /** Returns the row count of each damage that the restore of the replica reports. */
  private List<Long> restoreAndListDamage() throws IOException {
    return restoreAndListDamage(ExpectedRows.createEmpty());
  }

  private List<Long> restoreAndListDamage(ExpectedRows expected) throws IOException {
    return cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR, expected).stream()
        .filter(observation -> observation.kind().isDamage())
        .map(RestoreObservation::rowCount)
        .toList();
  }

  private UserTableCopier createCopier() {
    return new UserTableCopier(
        MysqlConnector.forReads(cluster.getContext()),
        cluster.getContext().plan().attemptId(),
        NODE_1,
        NODE_2);
  }

  private void executeUnlogged(String... statements) throws IOException {
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        Stream.concat(Stream.of("SET SESSION sql_log_bin = 0"), Stream.of(statements))
            .toArray(String[]::new));
  }
}
