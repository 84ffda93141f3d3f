package org.lossmeter.database.log;

import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.recording.RowSink;

/**
 * One decoded log frame, the unit of group commit, replication and truncation.
 *
 * @param firstRecordIndex the number of records in the log before this batch
 * @param frameBytes the size of the frame, header included
 * @param records the encoded {@link LogRecords}
 */
public record LogBatch(
    long epoch, long firstRecordIndex, int recordCount, int frameBytes, ByteReader records) {

  /** Consumes one frame of {@code input} and verifies its checksum. */
  public static LogBatch readFrom(ByteReader input) {
    ByteReader body = Frames.readBody(input);
    int frameBytes = Frames.HEADER_BYTES + body.getRemaining();
    return new LogBatch(body.readVarint(), body.readVarint(), body.readInt(), frameBytes, body);
  }

  /** Returns the position after this batch, which must directly follow {@code start}. */
  public LogPosition computeEnd(LogPosition start) {
    if (firstRecordIndex != start.recordCount() || epoch < start.epoch()) {
      throw new MalformedDataException(
          "batch of epoch "
              + epoch
              + " at record "
              + firstRecordIndex
              + " does not follow "
              + start);
    }
    return new LogPosition(epoch, firstRecordIndex + recordCount, start.offset() + frameBytes);
  }

  /** Passes every record to {@code sink}, in log order. */
  public void readRecords(RowSink sink) {
    LogRecords decoded = new LogRecords();
    decoded.decodeBatch(this);
    decoded.readRows(sink);
  }
}
