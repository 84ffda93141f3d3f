package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.SkippedRows;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.SqlStateReader;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.RowSink;

/** Reads the probe table in ranges of heap blocks. The physical WAL is not decoded. */
record PostgresqlRowReader(SqlConnector connector, String attemptId) implements RowReader {
  static final String IDENTITY_EXPRESSION = "substr(" + ProbeTable.VALUE_COLUMN + ", 1, 12)";
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);
  private static final int PARTITION_COUNT = 8;

  @Override
  public boolean isLogReadable() {
    return false;
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
    ProbeTable table = ProbeTable.forAttempt(attemptId);
    if (isTableAbsent(node, table.name())) {
      return;
    }
    long blockCount;
    try (SqlSessionPool pool = new SqlSessionPool(connector)) {
      blockCount =
          pool.runQuery(
              node,
              QUERY_TIMEOUT,
              session ->
                  session
                      .queryRow(
                          "SELECT pg_relation_size(?::regclass) / current_setting('block_size')::int AS blocks",
                          table.name())
                      .getLong("blocks"));
    }
    List<String> partitions = new ArrayList<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      String lowerBound = "WHERE ctid >= '(" + blockCount * index / PARTITION_COUNT + ",0)'";
      String upperBound = " AND ctid < '(" + blockCount * (index + 1) / PARTITION_COUNT + ",0)'";
      // The last range is unbounded, so a wrong block count cannot hide a row.
      partitions.add(index == PARTITION_COUNT - 1 ? lowerBound : lowerBound + upperBound);
    }
    SqlStateReader.readTable(connector, node, table, partitions, sinks);
  }

  @Override
  public List<AccountBalance> readBalances(String node) throws IOException {
    AccountTable table = AccountTable.forAttempt(attemptId);
    return isTableAbsent(node, table.name()) ? List.of() : table.readBalances(connector, node);
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    throw new IOException("the WAL of " + node + " is not readable");
  }

  @Override
  public void awaitBacklog(String node, Duration timeout) {
    // A server accepts writes only after it has replayed its WAL.
  }

  @Override
  public String takeCursor(String primary, String previousCursor) throws IOException {
    return createIndex().takeCursor(primary, previousCursor);
  }

  @Override
  public boolean readNewRows(
      String node, String cursor, Supplier<RowSink> stateSinks, Supplier<RowSink> logSinks)
      throws IOException {
    return createIndex().readRows(node, cursor, stateSinks);
  }

  @Override
  public Optional<SkippedRows> readRound(
      String node,
      String cursor,
      String nextCursor,
      Supplier<RowSink> stateSinks,
      Supplier<RowSink> logSinks)
      throws IOException {
    return nextCursor.equals(NO_CURSOR)
        ? RowReader.super.readRound(node, cursor, nextCursor, stateSinks, logSinks)
        : createIndex().readRemainingRows(node, cursor, nextCursor, stateSinks);
  }

  @Override
  public OptionalLong countOlderRows(String node, String cursor) throws IOException {
    return createIndex().countUnchangedRows(node, cursor);
  }

  @Override
  public void close() {
    // Each read closes its own connections.
  }

  IdentityIndex createIndex() {
    return new IdentityIndex(
        connector,
        attemptId,
        IDENTITY_EXPRESSION,
        "hashtext(encode(%s || %s, 'hex'))"
            .formatted(ProbeTable.KEY_COLUMN, ProbeTable.VALUE_COLUMN),
        new PostgresqlDialect().getBinaryLiteralPrefix());
  }

  /**
   * A primary that never received a table has lost all of its rows. A table that only privileges or
   * the {@code search_path} hide is not absent, so its read fails.
   */
  private boolean isTableAbsent(String node, String tableName) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(connector)) {
      return pool.runQuery(
          node,
          QUERY_TIMEOUT,
          session ->
              session
                  .queryRows("SELECT 1 FROM pg_catalog.pg_class WHERE relname = ?", tableName)
                  .isEmpty());
    }
  }
}
