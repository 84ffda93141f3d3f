package org.lossmeter.recording;

/** Receives rows of the final read. Each sink is used by one thread at a time. */
@FunctionalInterface
public interface RowSink {
  /** Accepts one row. The caller may reuse both arrays after the call. */
  void acceptRow(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength);

  /** Has the effect of {@link #acceptRow} for each of {@code rows}. */
  default void acceptRows(RowBatch rows) {
    rows.readRows(this);
  }
}
