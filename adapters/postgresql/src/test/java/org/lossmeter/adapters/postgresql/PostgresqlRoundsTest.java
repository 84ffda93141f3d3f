package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.agrona.CloseHelper;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.RoundsCheck;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Polling;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.AttemptPlan;

@Tag("extended")
@Tag("postgresql")
class PostgresqlRoundsTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;
  private final SqlSessionPool pool =
      new SqlSessionPool(
          (node, timeout) ->
              PostgresqlConnector.forAdministration(cluster.getContext())
                  .openConnection(node, timeout));

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void readsNewRowsAndRestoresADivergedPrimary() throws IOException {
    RoundsCheck.checkRounds(cluster, directory, "postgresql", "data/global/pg_control");
  }

  /** The table has 20 rows, 7 to a page. */
  @ParameterizedTest
  @CsvSource({
    "0, false, 0, 0",
    "0, false, 1, 7",
    "0, true, 1, 7",
    "1, false, 1, 7",
    "0, true, 3, 20"
  })
  void restoreReportsMissingRowsBeforeItRewinds(
      int retries, boolean hasCursor, int zeroedPageCount, long expectedCount) throws IOException {
    cluster.startCluster(
        directory,
        "postgresql",
        "replication.mode=sync",
        "fault.count=2",
        "load.retries=" + retries);
    insertProbes(NODE_1, LongStream.rangeClosed(1, 20).toArray());
    String file = flushTable(NODE_1);
    String cursor;
    try (RowReader reader = cluster.createRowReader()) {
      cursor = hasCursor ? reader.takeCursor(NODE_1, RowReader.NO_CURSOR) : RowReader.NO_CURSOR;
    }
    cluster.killNode(NODE_1);
    Files.write(
        directory.resolve(NODE_1 + "-data/server/data/" + file),
        new byte[8192 * zeroedPageCount],
        StandardOpenOption.WRITE);
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);

    List<RestoreObservation> observations = cluster.restoreNode(NODE_1, NODE_2, cursor);

    Tuple rewound = tuple(RestoreObservation.Kind.REWOUND, 0L);
    assertThat(observations)
        .extracting(RestoreObservation::kind, RestoreObservation::rowCount)
        .isEqualTo(
            expectedCount > 0
                ? List.of(tuple(RestoreObservation.Kind.MISSING_ROWS, expectedCount), rewound)
                : List.of(rewound));
  }

  @Test
  void restoreReportsAnApplicationsMissingRowsBeforeItRewinds() throws IOException {
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "applications: {shop: {command: [cat], read: 'SELECT 5, id FROM orders', setup: ['CREATE TABLE IF NOT EXISTS orders (id INT)']}}");
    cluster.startConfiguredCluster(
        directory,
        localFile,
        "postgresql",
        "replication.mode=async",
        "fault.count=2",
        "load.application=shop");
    executeStatement(NODE_1, "INSERT INTO orders VALUES (1), (2)");
    cluster.getAdmin().restoreReplication(NODE_1);
    cluster.getAdmin().fence(NODE_2, 2);
    executeStatement(NODE_1, "DELETE FROM orders WHERE id = 2; INSERT INTO orders VALUES (4)");
    cluster.killNode(NODE_1);
    cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);
    // The application retries write 3 on the new primary.
    executeStatement(NODE_2, "INSERT INTO orders VALUES (3)");
    IdentitySet required = new IdentitySet();
    required.add(5, 1, 2);
    IdentitySet abandoned = new IdentitySet();
    abandoned.add(5, 4, 4);
    ExpectedRows expected = new ExpectedRows(required, new IdentitySet(), abandoned, abandoned);

    assertThat(cluster.restoreNode(NODE_1, NODE_2, RowReader.NO_CURSOR, expected))
        .extracting(RestoreObservation::kind, RestoreObservation::rowCount)
        .containsExactly(
            tuple(RestoreObservation.Kind.MISSING_ROWS, 1L),
            tuple(RestoreObservation.Kind.REWOUND, 0L));
  }

  @Test
  void retryOnBothTimelinesIsNoDamage() throws IOException {
    cluster.startCluster(
        directory, "postgresql", "replication.mode=async", "fault.count=2", "load.retries=1");
    insertProbes(NODE_1, 1, 3);
    cluster.getAdmin().restoreReplication(NODE_1);
    cluster.getAdmin().fence(NODE_2, 2);
    insertProbes(NODE_1, 6, 7, 5);
    cluster.killNode(NODE_1);
    cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);
    insertProbes(NODE_2, 2, 4, 5, 6);

    assertThat(cluster.restoreNode(NODE_1, NODE_2, RowReader.NO_CURSOR))
        .extracting(RestoreObservation::kind)
        .containsExactly(RestoreObservation.Kind.REWOUND);
  }

  /** After a refused connection, a standby waits 5 s for {@code wal_retrieve_retry_interval}. */
  @Test
  void rewoundStandbyThatStreamsLateIsNotCopied() throws Exception {
    cluster.startCluster(directory, "postgresql", "replication.mode=async", "fault.count=2");
    cluster.getAdmin().restoreReplication(NODE_1);
    cluster.getAdmin().fence(NODE_2, 2);
    insertProbes(NODE_1, 1);
    cluster.killNode(NODE_1);
    cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);
    List<Connection> senders = occupyWalSenders(NODE_2);
    CompletableFuture<Void> release =
        BlockingTasks.runAsync(
            () -> {
              Polling.waitUntil(
                  TIMEOUT,
                  () -> Files.readString(cluster.getLogFile(NODE_1)).contains("max_wal_senders"));
              Thread.sleep(3_000);
              CloseHelper.closeAll(senders);
            });

    List<RestoreObservation> observations =
        cluster.restoreNode(NODE_1, NODE_2, RowReader.NO_CURSOR);

    release.join();
    assertThat(observations)
        .extracting(RestoreObservation::kind)
        .containsExactly(RestoreObservation.Kind.REWOUND);
  }

  private List<Connection> occupyWalSenders(String node) throws IOException, SQLException {
    AttemptPlan plan = cluster.getContext().plan();
    String url =
        "jdbc:postgresql://%s/lossmeter?replication=database&assumeMinServerVersion=14&preferQueryMode=simple"
            .formatted(plan.getProcess(node).address());
    int senderCount =
        Integer.parseInt(
            pool.runQuery(node, TIMEOUT, session -> session.queryText("SHOW max_wal_senders")));
    List<Connection> connections = new ArrayList<>();
    while (connections.size() < senderCount) {
      connections.add(DriverManager.getConnection(url, PostgresqlConnector.USER, plan.token()));
    }
    return connections;
  }

  @Test
  void restoreReportsAChangedOlderRow() throws IOException {
    cluster.startCluster(directory, "postgresql", "replication.mode=async", "fault.count=2");
    insertProbes(NODE_1, 2, 3);
    cluster.getAdmin().restoreReplication(NODE_1);
    cluster.getAdmin().fence(NODE_2, 2);
    // The table is append-only, so each node inserts its own version of row 1.
    String insert =
        "INSERT INTO " + getTableName() + " VALUES ('k', '\\x00000001000000000000000100000000')";
    pool.runUpdate(NODE_1, TIMEOUT, session -> session.executeStatement(insert));
    cluster.killNode(NODE_1);
    cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);
    insertProbes(NODE_2, 1);
    String cursor;
    try (RowReader reader = cluster.createRowReader()) {
      cursor = reader.takeCursor(NODE_2, RowReader.NO_CURSOR);
    }

    assertThat(cluster.restoreNode(NODE_1, NODE_2, cursor))
        .extracting(RestoreObservation::kind, RestoreObservation::rowCount)
        .startsWith(tuple(RestoreObservation.Kind.MISSING_ROWS, 1L));
  }

  private void insertProbes(String node, long... sequences) throws IOException {
    ProbeCodec codec = new ProbeCodec(cluster.getContext().plan().attemptId());
    String insert = "INSERT INTO " + getTableName() + " VALUES (?, ?)";
    byte[] key = {'k'};
    byte[] value = new byte[1_000];
    Arrays.fill(value, (byte) 'v');
    for (long sequence : sequences) {
      codec.encodeHeader(1, sequence, key, 0, key.length, value, 0, value.length);
      pool.runUpdate(node, TIMEOUT, session -> session.executeStatement(insert, key, value));
    }
  }

  /** Returns the table's file, relative to the data directory. */
  private String flushTable(String node) throws IOException {
    return pool.runQuery(
        node,
        TIMEOUT,
        session -> {
          // A first read after the checkpoint would log a page image that repairs the damage.
          String file =
              session.queryText(
                  "SELECT pg_relation_filepath('%1$s'), count(*) FROM %1$s"
                      .formatted(getTableName()));
          session.executeStatement("CHECKPOINT");
          return file;
        });
  }

  private void executeStatement(String node, String sql) throws IOException {
    pool.runUpdate(node, TIMEOUT, session -> session.executeStatement(sql));
  }

  private String getTableName() {
    return ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name();
  }
}
