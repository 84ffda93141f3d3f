package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.lossmeter.adapter.AdapterContext;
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
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Reads the probe table by partition and the binary log by file, each in parallel. */
record MysqlRowReader(AdapterContext context, Flavor flavor) implements RowReader {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(60);

  @Override
  public boolean isLogReadable() {
    return true;
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
    if (lacksAttachedTable(node, ProbeTable.forAttempt(context.plan().attemptId()).name())) {
      return;
    }
    List<String> partitions =
        IntStream.range(0, NodeSchema.PARTITION_COUNT)
            .mapToObj(index -> "PARTITION (p" + index + ")")
            .toList();
    SqlStateReader.readTable(
        createConnector(),
        node,
        ProbeTable.forAttempt(context.plan().attemptId()),
        partitions,
        sinks);
  }

  @Override
  public List<AccountBalance> readBalances(String node) throws IOException {
    AccountTable accounts = AccountTable.forAttempt(context.plan().attemptId());
    return lacksAttachedTable(node, accounts.name())
        ? List.of()
        : accounts.readBalances(createConnector(), node);
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    return createLogReader().readRows(node, null, sinks);
  }

  @Override
  public void awaitBacklog(String node, Duration timeout) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(createConnector())) {
      pool.runUpdate(
          node,
          timeout,
          session -> new NodeSession(node, session, flavor).awaitIdleApplier(timeout));
    }
  }

  @Override
  public String takeCursor(String primary, String previousCursor) throws IOException {
    BinlogCursor previous = BinlogCursor.parseText(previousCursor);
    Map<String, BinlogCursor.LogEnd> logEnds = new TreeMap<>(previous.logEnds());
    for (ProcessPlan node : context.plan().getProcesses(Role.DATABASE)) {
      try {
        logEnds.put(node.name(), createLogReader().queryEnd(node.name()));
      } catch (IOException unreachable) {
        // The node's previous position is still before every later write.
      }
    }
    return new BinlogCursor(createIndex().takeCursor(primary, previous.rows()), logEnds)
        .formatText();
  }

  @Override
  public boolean readNewRows(
      String node, String cursor, Supplier<RowSink> stateSinks, Supplier<RowSink> logSinks)
      throws IOException {
    BinlogCursor start = BinlogCursor.parseText(cursor);
    if (!createIndex().readRows(node, start.rows(), stateSinks)) {
      return false;
    }
    createLogReader().readRows(node, start.logEnds().get(node), logSinks);
    return true;
  }

  @Override
  public Optional<SkippedRows> readRound(
      String node,
      String cursor,
      String nextCursor,
      Supplier<RowSink> stateSinks,
      Supplier<RowSink> logSinks)
      throws IOException {
    if (nextCursor.equals(NO_CURSOR)) {
      return RowReader.super.readRound(node, cursor, nextCursor, stateSinks, logSinks);
    }
    BinlogCursor start = BinlogCursor.parseText(cursor);
    Optional<SkippedRows> skipped =
        createIndex()
            .readRemainingRows(
                node, start.rows(), BinlogCursor.parseText(nextCursor).rows(), stateSinks);
    return skipped.isPresent()
            && createLogReader().readRows(node, start.logEnds().get(node), logSinks)
                == LogCoverage.COMPLETE
        ? skipped.map(SkippedRows::markLogComplete)
        : skipped;
  }

  @Override
  public OptionalLong countOlderRows(String node, String cursor) throws IOException {
    return createIndex().countUnchangedRows(node, BinlogCursor.parseText(cursor).rows());
  }

  @Override
  public void close() {
    // Each read closes its own connections.
  }

  IdentityIndex createIndex() {
    return new IdentityIndex(
        createConnector(),
        context.plan().attemptId(),
        ProbeTable.VALUE_COLUMN,
        // The outer CRC reads decimal digits. CRC32 alone is linear, so equal changes of two rows
        // would often cancel out in the sum.
        "CRC32(CRC32(CONCAT(%s, %s)))".formatted(ProbeTable.KEY_COLUMN, ProbeTable.VALUE_COLUMN),
        new MysqlDialect(flavor, context.plan()).getBinaryLiteralPrefix());
  }

  BinlogReader createLogReader() {
    return new BinlogReader(context, flavor, createConnector());
  }

  /** An attached node gets its tables by replication, so a promoted one may have no row at all. */
  private boolean lacksAttachedTable(String node, String table) throws IOException {
    if (context.plan().settings().database().cluster() == null) {
      return false;
    }
    try (SqlSessionPool pool = new SqlSessionPool(createConnector())) {
      return !pool.runQuery(node, LOOKUP_TIMEOUT, session -> NodeSchema.hasTable(session, table));
    }
  }

  private SqlConnector createConnector() {
    return MysqlConnector.forReads(context);
  }
}
