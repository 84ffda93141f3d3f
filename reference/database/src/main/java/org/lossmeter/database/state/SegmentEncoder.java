package org.lossmeter.database.state;

import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;

/** Encodes a memtable as {@link Block}s in key ID order. Not thread-safe. */
final class SegmentEncoder {
  /** A block ends with the first value that makes it this large before encoding. */
  static final int BLOCK_BYTES = 8192;

  private final Block block = new Block();
  private final ByteSlices values;
  private final Memtable.SortedRows sorted;
  private final ListIndex index;
  private int encodedRowCount;
  private int keyId;

  private SegmentEncoder(Memtable memtable, ListIndex index) {
    this.values = memtable.getValues();
    this.sorted = memtable.sortRows(index.getKeyCount());
    this.index = index;
  }

  /**
   * Appends the blocks to {@code output} and adds their runs to {@code index}.
   *
   * @param fileOffset the offset in the state file of the first byte of {@code output}
   */
  static void encodeSegment(
      Memtable memtable, ListIndex index, long fileOffset, ByteWriter output) {
    SegmentEncoder encoder = new SegmentEncoder(memtable, index);
    while (encoder.encodedRowCount < memtable.getValues().getCount()) {
      encoder.addValues();
      encoder.addRuns(fileOffset + output.getLength());
      encoder.block.drainTo(output);
    }
  }

  /** No branch here depends on where a run ends, so the cache misses of several rows overlap. */
  private void addValues() {
    int byteCount = 0;
    for (int rank = encodedRowCount; rank < values.getCount() && byteCount < BLOCK_BYTES; rank++) {
      int row = sorted.rows().getInt(rank);
      int length = values.getLength(row);
      block.getValues().addSlice(values.getArray(), values.getOffset(row), length);
      byteCount += length + Integer.BYTES;
    }
  }

  private void addRuns(long blockOffset) {
    int blockEnd = encodedRowCount + block.getValues().getCount();
    while (encodedRowCount < blockEnd) {
      while (sorted.keyEnds().getInt(keyId) == encodedRowCount) {
        keyId++;
      }
      int rowCount = Math.min(sorted.keyEnds().getInt(keyId), blockEnd) - encodedRowCount;
      block.addRun(keyId, rowCount, index.getLastBlock(keyId));
      index.addRun(keyId, rowCount, blockOffset);
      encodedRowCount += rowCount;
    }
  }
}
