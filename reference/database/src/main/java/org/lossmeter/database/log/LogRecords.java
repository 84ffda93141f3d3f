package org.lossmeter.database.log;

import java.util.stream.IntStream;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.SliceCodec;
import org.lossmeter.recording.RowSink;

/**
 * A reusable buffer for the records of one batch. Their encoding is all keys and then all values,
 * each by {@link SliceCodec}. Not thread-safe.
 */
public final class LogRecords {
  private final SliceCodec codec = new SliceCodec();
  private final ByteSlices keys = new ByteSlices();
  private final ByteSlices values = new ByteSlices();
  private int[] keyIndexes = new int[0];

  public int getCount() {
    return keys.getCount();
  }

  public ByteSlices getKeys() {
    return keys;
  }

  public ByteSlices getValues() {
    return values;
  }

  /** Replaces the content with the records of {@code batch}. */
  public void decodeBatch(LogBatch batch) {
    ByteReader input = batch.records().duplicate();
    codec.decodeSlices(input, batch.recordCount(), keys);
    codec.decodeSlices(input, batch.recordCount(), values);
  }

  /** Passes every record to {@code sink}, in log order. */
  public void readRows(RowSink sink) {
    if (keyIndexes.length < getCount()) {
      keyIndexes = IntStream.range(0, 2 * getCount()).toArray();
    }
    sink.acceptRows(ByteSlices.asRows(keys, keyIndexes, values));
  }

  /** Encodes the records and removes them. */
  void drainTo(ByteWriter output) {
    codec.encodeSlices(keys, output);
    codec.encodeSlices(values, output);
    keys.clear();
    values.clear();
  }
}
