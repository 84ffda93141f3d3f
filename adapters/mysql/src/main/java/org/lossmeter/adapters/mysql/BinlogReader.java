package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapters.sql.ParallelReads;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.recording.RowSink;

/** Reads the probe rows in a node's binary log, several files at once. */
record BinlogReader(AdapterContext context, Flavor flavor, SqlConnector connector) {
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(20);

  /** MySQL counts this header in an encrypted file's size, but not in its events' positions. */
  private static final int ENCRYPTION_HEADER_BYTES = 512;

  /** {@code partial} is true if the table may hold rows from before the first of {@code files}. */
  private record Listing(List<BinlogCursor.LogEnd> files, boolean partial) {}

  /** Lists the files from {@code firstFile} on, or all of them if that is empty. */
  private interface FileQuery {
    List<BinlogCursor.LogEnd> queryFiles(SqlSession session, String logIdentity, String firstFile)
        throws SQLException, IOException;
  }

  /**
   * Returns the comment of an attached cluster's probe table. It names each node's current file, so
   * that no read covers the cluster's earlier files. Throws unless the account may read the logs.
   */
  String formatFirstFiles(List<String> nodes) throws IOException {
    StringJoiner comment = new StringJoiner(" ");
    try (SqlSessionPool pool = new SqlSessionPool(connector, MysqlErrors::isPermanent)) {
      for (String node : nodes) {
        List<BinlogCursor.LogEnd> files =
            pool.runQuery(node, LIST_TIMEOUT, session -> queryFiles(session, "", ""));
        pool.closeIdleConnections();
        String fileName = files.get(files.size() - 1).fileName();
        new BinlogFileReader(
                context,
                fileName,
                BinlogFileReader.FIRST_EVENT_OFFSET,
                BinlogFileReader.FIRST_EVENT_OFFSET + 1)
            .readRows(node, (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {});
        comment.add(formatFile(node, fileName));
      }
    }
    return comment.toString();
  }

  BinlogCursor.LogEnd queryEnd(String node) throws IOException {
    List<BinlogCursor.LogEnd> files =
        listFiles(node, ClusterChecks.STATUS_TIMEOUT, BinlogReader::queryFiles).files();
    return files.get(files.size() - 1);
  }

  /**
   * Reads the whole log unless {@code start} is a position in it. A restarted server appends to no
   * earlier file. Returns the coverage from {@code start} on.
   */
  LogCoverage readRows(String node, BinlogCursor.@Nullable LogEnd start, Supplier<RowSink> sinks)
      throws IOException {
    Listing listing = listFiles(node);
    List<BinlogFileReader> readers = new ArrayList<>();
    boolean hasStart = false;
    for (BinlogCursor.LogEnd file : listing.files()) {
      long startOffset = BinlogFileReader.FIRST_EVENT_OFFSET;
      if (start != null
          && start.logIdentity().equals(file.logIdentity())
          && start.fileName().equals(file.fileName())) {
        readers.clear();
        hasStart = true;
        startOffset = start.offset();
      }
      readers.add(new BinlogFileReader(context, file.fileName(), startOffset, file.offset()));
    }
    ParallelReads.readInGroups(
        readers,
        group -> {
          RowSink sink = sinks.get();
          for (BinlogFileReader reader : group) {
            reader.readRows(node, sink);
          }
        });
    return !listing.partial()
            && (hasStart || readers.get(0).isFirstFile())
            && readers.stream().noneMatch(BinlogFileReader::isTorn)
        ? LogCoverage.COMPLETE
        : LogCoverage.PURGED;
  }

  private Listing listFiles(String node) throws IOException {
    if (flavor instanceof MysqlFlavor) {
      return listFiles(node, LIST_TIMEOUT, BinlogReader::queryFiles);
    }
    try {
      return listFiles(node, ClusterChecks.STATUS_TIMEOUT, BinlogReader::queryFiles);
    } catch (IOException blocked) {
      // A failure other than the log's lock recurs here. See BinlogScanner.
      return listFiles(
          node,
          LIST_TIMEOUT,
          (session, logIdentity, firstFile) ->
              new BinlogScanner(context, node, firstFile)
                  .listFiles(queryCommittedEnd(session, logIdentity)));
    }
  }

  private Listing listFiles(String node, Duration timeout, FileQuery query) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(connector)) {
      return pool.runQuery(
          node,
          timeout,
          session -> {
            if (context.plan().settings().database().cluster() != null) {
              return new Listing(
                  query.queryFiles(session, "", queryFirstFile(node, session)), true);
            }
            NodeControl control = NodeControl.queryControl(session);
            return new Listing(
                query.queryFiles(session, control.logIdentity(), ""),
                control.logReset() || !NodeControl.logsReplicatedWrites(session));
          });
    }
  }

  /** Returns the file that {@link #formatFirstFiles} named, or the empty string. */
  private String queryFirstFile(String node, SqlSession session) throws SQLException {
    String firstFiles =
        session.queryText(
            "SELECT MAX(table_comment) FROM information_schema.tables WHERE table_schema = ? AND table_name = ?",
            NodeSchema.DATABASE,
            ProbeTable.forAttempt(context.plan().attemptId()).name());
    Matcher entry = Pattern.compile(formatFile(Pattern.quote(node), "([^;]+)")).matcher(firstFiles);
    return entry.find() ? entry.group(1) : "";
  }

  private static BinlogCursor.LogEnd queryCommittedEnd(SqlSession session, String logIdentity)
      throws SQLException {
    ServerVariables status =
        ServerVariables.queryVariables(session, "SHOW STATUS LIKE 'binlog_snapshot_%'");
    return new BinlogCursor.LogEnd(
        logIdentity,
        status.getText("binlog_snapshot_file"),
        status.getCount("binlog_snapshot_position"));
  }

  private static List<BinlogCursor.LogEnd> queryFiles(
      SqlSession session, String logIdentity, String firstFile) throws SQLException {
    List<BinlogCursor.LogEnd> files = new ArrayList<>();
    for (SqlRow file : session.queryRows("SHOW BINARY LOGS")) {
      if (file.getText("Log_name").equals(firstFile)) {
        files.clear();
      }
      int headerBytes = "Yes".equals(file.values().get("Encrypted")) ? ENCRYPTION_HEADER_BYTES : 0;
      files.add(
          new BinlogCursor.LogEnd(
              logIdentity, file.getText("Log_name"), file.getLong("File_size") - headerBytes));
    }
    return files;
  }

  private static String formatFile(String node, String fileName) {
    return node + "=" + fileName + ";";
  }
}
