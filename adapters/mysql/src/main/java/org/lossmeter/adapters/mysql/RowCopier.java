package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;

/**
 * Copies rows from the table of {@code source} to that of {@code destination}, outside the binary
 * log.
 */
record RowCopier(SqlSessionPool pool, IdentityIndex index, String source, String destination) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Bounds the rows in memory. */
  private static final int BATCH_ROWS = 1_000;

  private record Row(ByteBuffer key, ByteBuffer value) {}

  /**
   * Leaves {@code destination} with exactly the rows that {@code source} has of {@code identities}.
   */
  void replaceRows(IdentitySet identities) throws IOException {
    List<String> conditions = new ArrayList<>();
    long rowCount = 0;
    for (IdentityRange range : identities.streamRanges().toList()) {
      for (long first = range.firstSequence(); first <= range.lastSequence(); first += BATCH_ROWS) {
        long last = Math.min(range.lastSequence(), first + BATCH_ROWS - 1);
        conditions.add(index.formatCondition(new IdentityRange(range.clientId(), first, last)));
        rowCount += last - first + 1;
        if (rowCount >= BATCH_ROWS) {
          replaceBatch(conditions);
          conditions.clear();
          rowCount = 0;
        }
      }
    }
    replaceBatch(conditions);
  }

  private void replaceBatch(List<String> conditions) throws IOException {
    Queue<Row> rows = new ConcurrentLinkedQueue<>();
    index.readWhere(
        source,
        conditions,
        () ->
            (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
                rows.add(
                    new Row(
                        ByteBuffer.allocate(keyLength).put(key, keyOffset, keyLength),
                        ByteBuffer.allocate(valueLength).put(value, valueOffset, valueLength))));
    String table = ProbeTable.forAttempt(index.attemptId()).name();
    pool.runUpdate(
        destination,
        TIMEOUT,
        session -> {
          session.executeStatement("SET SESSION sql_log_bin = 0");
          // This level takes no gap locks, which would block the applier.
          session.executeStatement("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
          session.executeStatement("START TRANSACTION");
          for (String condition : conditions) {
            session.executeStatement("DELETE FROM " + table + " " + condition);
          }
          try (PreparedStatement insert =
              session
                  .connection()
                  .prepareStatement(
                      "INSERT INTO %s (%s, %s) VALUES (?, ?)"
                          .formatted(table, ProbeTable.KEY_COLUMN, ProbeTable.VALUE_COLUMN))) {
            for (Row row : rows) {
              insert.setBytes(1, row.key().array());
              insert.setBytes(2, row.value().array());
              insert.addBatch();
            }
            insert.executeBatch();
          }
          session.executeStatement("COMMIT");
        });
  }
}
