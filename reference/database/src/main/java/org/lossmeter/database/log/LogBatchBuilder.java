package org.lossmeter.database.log;

import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.Frames;

/** Encodes consecutive {@link LogBatch} frames of one epoch. Not thread-safe. */
public final class LogBatchBuilder {
  /** Makes a limit on the size of a batch a limit on its record count too. */
  private static final int RECORD_OVERHEAD_BYTES = 2;

  private final ByteWriter frame = new ByteWriter();
  private final LogRecords records = new LogRecords();
  private final long epoch;
  private long firstRecordIndex;

  public LogBatchBuilder(long epoch, long firstRecordIndex) {
    this.epoch = epoch;
    this.firstRecordIndex = firstRecordIndex;
  }

  public void addRecord(
      byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    records.getKeys().addSlice(array, keyOffset, keyLength);
    records.getValues().addSlice(array, valueOffset, valueLength);
  }

  /** Returns the size of the open batch before encoding, or 0 if it has no record. */
  public int getByteCount() {
    return records.getKeys().getByteCount()
        + records.getValues().getByteCount()
        + RECORD_OVERHEAD_BYTES * records.getCount();
  }

  /** Returns the number of records that the log has once the open batch is appended. */
  public long getTotalRecordCount() {
    return firstRecordIndex + records.getCount();
  }

  /** Closes the non-empty open batch. The returned frame is valid until the next call. */
  public ByteReader finishBatch() {
    frame.clear();
    Frames.startFrame(frame);
    frame.writeVarint(epoch);
    frame.writeVarint(firstRecordIndex);
    frame.writeInt(records.getCount());
    firstRecordIndex += records.getCount();
    records.drainTo(frame);
    Frames.finishFrame(frame, 0);
    return frame.asReader();
  }
}
