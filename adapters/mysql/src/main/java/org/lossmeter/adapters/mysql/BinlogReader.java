package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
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
record BinlogReader(AdapterContext context, SqlConnector connector) {
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(20);

  /** MySQL counts this header in an encrypted file's size, but not in its events' positions. */
  private static final int ENCRYPTION_HEADER_BYTES = 512;

  /** {@code partial} is true if the table may hold rows from before the first of {@code files}. */
  private record Listing(List<BinlogCursor.LogEnd> files, boolean partial) {}

  /**
   * Returns the comment of an attached cluster's probe table. It names each node's current file, so
   * that no read covers the cluster's earlier files. Throws unless the account may read the logs.
   */
  String formatFirstFiles(List<String> nodes) throws IOException {
    StringJoiner comment = new StringJoiner(" ");
    try (SqlSessionPool pool = new SqlSessionPool(connector, MysqlErrors::isPermanent)) {
      for (String node : nodes) {
        List<BinlogCursor.LogEnd> files =
            pool.runQuery(node, LIST_TIMEOUT, session -> queryFiles(session, ""));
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
    List<BinlogCursor.LogEnd> files = listFiles(node, ClusterChecks.STATUS_TIMEOUT).files();
    return files.get(files.size() - 1);
  }

  /**
   * Reads the whole log unless {@code start} is a position in it. A restarted server appends to no
   * earlier file.
   */
  LogCoverage readRows(String node, BinlogCursor.@Nullable LogEnd start, Supplier<RowSink> sinks)
      throws IOException {
    Listing listing = listFiles(node, LIST_TIMEOUT);
    List<BinlogFileReader> readers = new ArrayList<>();
    for (BinlogCursor.LogEnd file : listing.files()) {
      long startOffset = BinlogFileReader.FIRST_EVENT_OFFSET;
      if (start != null
          && start.logIdentity().equals(file.logIdentity())
          && start.fileName().equals(file.fileName())) {
        readers.clear();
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
            && readers.get(0).isFirstFile()
            && readers.stream().noneMatch(BinlogFileReader::isTorn)
        ? LogCoverage.COMPLETE
        : LogCoverage.PURGED;
  }

  private Listing listFiles(String node, Duration timeout) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(connector)) {
      return pool.runQuery(
          node,
          timeout,
          session -> {
            if (context.plan().settings().database().cluster() != null) {
              return new Listing(queryAttachedFiles(node, session), true);
            }
            NodeControl control = NodeControl.queryControl(session);
            return new Listing(
                queryFiles(session, control.logIdentity()),
                control.logReset() || !NodeControl.logsReplicatedWrites(session));
          });
    }
  }

  private List<BinlogCursor.LogEnd> queryAttachedFiles(String node, SqlSession session)
      throws SQLException {
    String firstFiles =
        session.queryText(
            "SELECT MAX(table_comment) FROM information_schema.tables WHERE table_schema = ? AND table_name = ?",
            NodeSchema.DATABASE,
            ProbeTable.forAttempt(context.plan().attemptId()).name());
    List<BinlogCursor.LogEnd> files = queryFiles(session, "");
    List<BinlogCursor.LogEnd> laterFiles =
        files.stream()
            .dropWhile(file -> !firstFiles.contains(formatFile(node, file.fileName())))
            .toList();
    return laterFiles.isEmpty() ? files : laterFiles;
  }

  private static List<BinlogCursor.LogEnd> queryFiles(SqlSession session, String logIdentity)
      throws SQLException {
    List<BinlogCursor.LogEnd> files = new ArrayList<>();
    for (SqlRow file : session.queryRows("SHOW BINARY LOGS")) {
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
