package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.adapters.sql.ParallelReads;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.SqlStateReader;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Reads the probe table by partition and the binary log by file, each in parallel. */
record MysqlRowReader(AdapterContext context, Flavor flavor) implements RowReader {
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(20);

  private record LogListing(List<BinlogCursor.LogEnd> files, boolean reset) {}

  /** An attached cluster's log holds its other data, so it is not read. */
  @Override
  public boolean isLogReadable() {
    return context.plan().settings().database().cluster() == null;
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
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
    return AccountTable.forAttempt(context.plan().attemptId())
        .readBalances(createConnector(), node);
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    return readLogAfter(node, null, sinks);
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
        List<BinlogCursor.LogEnd> files =
            listLogFiles(node.name(), ClusterChecks.STATUS_TIMEOUT).files();
        logEnds.put(node.name(), files.get(files.size() - 1));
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
    if (isLogReadable()) {
      readLogAfter(node, start.logEnds().get(node), logSinks);
    }
    return true;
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
        new MysqlDialect(flavor, context.plan()).getBinaryLiteralPrefix());
  }

  /**
   * Reads the whole log unless {@code start} is a position in it. A restarted server appends to no
   * earlier file.
   */
  private LogCoverage readLogAfter(
      String node, BinlogCursor.@Nullable LogEnd start, Supplier<RowSink> sinks)
      throws IOException {
    LogListing listing = listLogFiles(node, LIST_TIMEOUT);
    List<BinlogFileReader> readers = new ArrayList<>();
    for (BinlogCursor.LogEnd file : listing.files()) {
      BinlogFileReader reader = new BinlogFileReader(context, file.fileName(), file.offset());
      if (start != null
          && start.logIdentity().equals(file.logIdentity())
          && start.fileName().equals(file.fileName())) {
        readers.clear();
        reader.skipTo(Math.min(start.offset(), file.offset()));
      }
      readers.add(reader);
    }
    ParallelReads.readInGroups(
        readers,
        group -> {
          RowSink sink = sinks.get();
          for (BinlogFileReader reader : group) {
            reader.readRows(node, sink);
          }
        });
    return !listing.reset()
            && readers.get(0).isFirstFile()
            && readers.stream().noneMatch(BinlogFileReader::isTorn)
        ? LogCoverage.COMPLETE
        : LogCoverage.PURGED;
  }

  private LogListing listLogFiles(String node, Duration timeout) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(createConnector())) {
      return pool.runQuery(
          node,
          timeout,
          session -> {
            NodeControl control = NodeControl.queryControl(session);
            List<BinlogCursor.LogEnd> files = new ArrayList<>();
            for (SqlRow file : session.queryRows("SHOW BINARY LOGS")) {
              files.add(
                  new BinlogCursor.LogEnd(
                      control.logIdentity(), file.getText("Log_name"), file.getLong("File_size")));
            }
            return new LogListing(files, control.logReset());
          });
    }
  }

  private SqlConnector createConnector() {
    return new MysqlConnector(
        context, node -> context.plan().getProcess(node).address(), NodeSchema.ADMIN_USER);
  }
}
