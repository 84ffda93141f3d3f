package org.lossmeter.database.state;

import java.io.IOException;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.storage.StorageFile;

/** Encodes a memtable as {@link Block}s in key ID order. Not thread-safe. */
final class SegmentEncoder {
  /** A block ends with the first value that makes it this large before encoding. */
  static final int BLOCK_BYTES = 8192;

  private static final int WRITE_BYTES = 256 << 10;
  private static final int PREFETCH_ROW_COUNT = 256;

  private final Block block = new Block();
  private final ByteSlices values;
  private final Memtable.SortedRows sorted;
  private final ListIndex index;
  private int encodedRowCount;
  private int keyId;

  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  private SegmentEncoder(Memtable memtable, ListIndex index) {
    this.values = memtable.getValues();
    this.sorted = memtable.sortRows(index.getKeyCount());
    this.index = index;
  }

  /** Appends the blocks to {@code output} and adds their runs to {@code index}. */
  static void encodeSegment(Memtable memtable, ListIndex index, ByteWriter output) {
    new SegmentEncoder(memtable, index).encodeBlocks(0, output, Integer.MAX_VALUE);
  }

  /**
   * Appends the blocks to {@code file} through a small buffer, and adds their runs to {@code
   * index}.
   */
  static void writeSegment(Memtable memtable, ListIndex index, StorageFile file)
      throws IOException {
    SegmentEncoder encoder = new SegmentEncoder(memtable, index);
    ByteWriter buffer = new ByteWriter();
    while (encoder.encodedRowCount < memtable.getValues().getCount()) {
      buffer.clear();
      encoder.encodeBlocks(file.getLength(), buffer, WRITE_BYTES);
      file.append(buffer.asByteBuffer());
    }
  }

  /** {@code fileOffset} is the offset in the state file of the first byte of {@code output}. */
  private void encodeBlocks(long fileOffset, ByteWriter output, int targetBytes) {
    while (encodedRowCount < values.getCount() && output.getLength() < targetBytes) {
      addValues();
      addRuns(fileOffset + output.getLength());
      block.drainTo(output);
    }
  }

  private void addValues() {
    int[] rows = sorted.rows().resize(values.getCount());
    int byteCount = 0;
    for (int rank = encodedRowCount; rank < values.getCount() && byteCount < BLOCK_BYTES; rank++) {
      if ((rank & (PREFETCH_ROW_COUNT - 1)) == 0) {
        prefetchSum +=
            values.prefetchSlices(
                rows, rank, Math.min(rank + PREFETCH_ROW_COUNT, values.getCount()));
      }
      int row = rows[rank];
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
