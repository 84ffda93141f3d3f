package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.lossmeter.adapter.DamagedTableException;
import org.lossmeter.recording.RowSink;

/** Streams the rows of a probe table over several connections at once. */
public final class SqlStateReader {
  /** Also limits a scan that returns only a sum. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(150);

  static final int FETCH_ROW_COUNT = 1_000;

  /** MySQL's errors for a table whose files are missing, corrupt or marked as crashed. */
  private static final Set<Integer> DAMAGE_CODES =
      Set.of(29, 126, 127, 130, 144, 145, 1017, 1034, 1194, 1195, 1712, 1877);

  /** PostgreSQL's SQLSTATEs of corrupt data, a corrupt index and a missing file. */
  private static final Set<String> DAMAGE_STATES = Set.of("XX001", "XX002", "58P01");

  interface RowConsumer {
    void acceptRow(ResultSet row) throws SQLException;
  }

  private SqlStateReader() {}

  /**
   * Passes every row to a sink, or throws.
   *
   * @param partitions disjoint clauses that follow the table name and together cover every row,
   *     such as {@code PARTITION (p0)} or {@code WHERE ...}
   */
  public static void readTable(
      SqlConnector connector,
      String node,
      ProbeTable table,
      List<String> partitions,
      Supplier<RowSink> sinks)
      throws IOException {
    readTable(
        connector,
        node,
        table,
        partitions,
        "",
        () -> {
          RowSink sink = sinks.get();
          return row -> {
            byte[] key = row.getBytes(1);
            byte[] value = row.getBytes(2);
            sink.acceptRow(key, 0, key.length, value, 0, value.length);
          };
        });
  }

  /** {@code furtherColumns} follows the key and the value in the select list. */
  static void readTable(
      SqlConnector connector,
      String node,
      ProbeTable table,
      List<String> partitions,
      String furtherColumns,
      Supplier<RowConsumer> consumers)
      throws IOException {
    String select =
        "SELECT %s,%s%s FROM %s "
            .formatted(
                ProbeTable.KEY_COLUMN, ProbeTable.VALUE_COLUMN, furtherColumns, table.name());
    ParallelReads.readInGroups(
        partitions.stream().map(partition -> select + partition).toList(),
        queries -> runQueries(connector, node, queries, consumers.get()));
  }

  /**
   * Runs {@code queries} on one snapshot. Their results are not streamed, which lets PostgreSQL
   * scan in parallel.
   */
  static void querySnapshot(
      SqlConnector connector, String node, List<String> queries, RowConsumer consumer)
      throws IOException {
    runQueries(connector, node, Connection.TRANSACTION_REPEATABLE_READ, 0, queries, consumer);
  }

  static void runQueries(
      SqlConnector connector, String node, Iterable<String> queries, RowConsumer consumer)
      throws IOException {
    runQueries(
        connector, node, Connection.TRANSACTION_READ_COMMITTED, FETCH_ROW_COUNT, queries, consumer);
  }

  /** Opens a connection whose statements can stream their results. */
  static Connection openReadConnection(SqlConnector connector, String node, int isolationLevel)
      throws SQLException {
    Connection connection = connector.openConnection(node, READ_TIMEOUT);
    try {
      // An attached server may default to a level that returns uncommitted rows.
      connection.setTransactionIsolation(isolationLevel);
      // PostgreSQL's driver streams a result only inside a transaction.
      connection.setAutoCommit(false);
      return connection;
    } catch (SQLException e) {
      CloseHelper.quietClose(connection);
      throw e;
    }
  }

  private static void runQueries(
      SqlConnector connector,
      String node,
      int isolationLevel,
      int fetchRowCount,
      Iterable<String> queries,
      RowConsumer consumer)
      throws IOException {
    try (Connection connection = openReadConnection(connector, node, isolationLevel);
        Statement statement = connection.createStatement()) {
      statement.setFetchSize(fetchRowCount);
      for (String sql : queries) {
        ResultSet rows = statement.executeQuery(sql);
        while (rows.next()) {
          consumer.acceptRow(rows);
        }
      }
    } catch (SQLException e) {
      String message = "reading a table failed on " + node + ": " + e.getMessage();
      IOException failure =
          isDamage(e) ? new DamagedTableException(message) : new IOException(message);
      failure.initCause(e);
      throw failure;
    }
  }

  /** Returns whether the server refused a statement because a table's files are damaged. */
  public static boolean isDamage(SQLException error) {
    return DAMAGE_CODES.contains(error.getErrorCode())
        || DAMAGE_STATES.contains(String.valueOf(error.getSQLState()));
  }
}
