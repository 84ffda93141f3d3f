package org.lossmeter.database.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.recording.RowSink;

/** Builds and reads logs whose records are written as {@code key=value}. */
public final class TestLogs {
  private TestLogs() {}

  public static LogPosition appendBatch(WriteAheadLog log, long term, List<String> records)
      throws IOException {
    log.appendBatches(encodeBatch(term, log.getEnd().recordCount(), records));
    return log.getEnd();
  }

  static ByteReader encodeBatch(long term, long firstRecordIndex, List<String> records) {
    LogBatchBuilder builder =
        new LogBatchBuilder(LogPosition.computeEpoch(term, 1), firstRecordIndex);
    for (String text : records) {
      int separator = text.indexOf('=');
      builder.addRecord(
          text.getBytes(UTF_8), 0, separator, separator + 1, text.length() - separator - 1);
    }
    return builder.finishBatch();
  }

  public static RowSink createSink(List<String> records) {
    return (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
        records.add(
            new String(key, keyOffset, keyLength, UTF_8)
                + "="
                + new String(value, valueOffset, valueLength, UTF_8));
  }
}
