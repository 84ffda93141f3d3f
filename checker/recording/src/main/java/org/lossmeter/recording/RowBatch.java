package org.lossmeter.recording;

/**
 * Rows whose keys share one array and whose values share another. String {@code n} of an array
 * extends from its offset {@code n} to its offset {@code n + 1}. Row {@code n} has value {@code n}
 * and key {@code keyIndexes[n]}. The arrays are not copied.
 */
public final class RowBatch {
  final byte[] keys;
  final int[] keyOffsets;
  final int[] keyIndexes;
  final byte[] values;
  final int[] valueOffsets;
  final int rowCount;

  public RowBatch(
      byte[] keys,
      int[] keyOffsets,
      int[] keyIndexes,
      byte[] values,
      int[] valueOffsets,
      int rowCount) {
    this.keys = keys;
    this.keyOffsets = keyOffsets;
    this.keyIndexes = keyIndexes;
    this.values = values;
    this.valueOffsets = valueOffsets;
    this.rowCount = rowCount;
  }

  /** Passes each row to {@link RowSink#acceptRow}, in order. */
  void readRows(RowSink sink) {
    for (int row = 0; row < rowCount; row++) {
      int keyOffset = keyOffsets[keyIndexes[row]];
      int keyLength = keyOffsets[keyIndexes[row] + 1] - keyOffset;
      int valueLength = valueOffsets[row + 1] - valueOffsets[row];
      sink.acceptRow(keys, keyOffset, keyLength, values, valueOffsets[row], valueLength);
    }
  }
}
