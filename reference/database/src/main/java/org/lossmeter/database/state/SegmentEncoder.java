package org.lossmeter.database.state;

import java.io.IOException;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.CounterDictionary;
import org.lossmeter.database.format.Frames;
import org.lossmeter.storage.StorageFile;

/** Encodes a memtable as {@link SegmentFrame}s, with its rows in key ID order. Not thread-safe. */
final class SegmentEncoder {
  private static final int WRITE_BYTES = 256 << 10;
  private static final int PREFETCH_ROW_COUNT = 256;

  private final Block block = new Block();
  private final ByteWriter indexEntries = new ByteWriter();
  private final ByteSlices values;
  private final CounterDictionary dictionary;
  private final Memtable.SortedRows sorted;
  private final ListIndex index;
  private int encodedBytes;
  private int encodedRowCount;
  private int blockCount;
  private int keyId;

  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  private SegmentEncoder(Memtable memtable, ListIndex index) {
    this.values = memtable.getValues();
    this.dictionary = CounterDictionary.buildDictionary(values);
    this.sorted = memtable.sortRows(index.getKeyCount());
    this.index = index;
  }

  /** Appends the segment to {@code output} and adds its runs to {@code index}. */
  static void encodeSegment(Memtable memtable, ListIndex index, ByteWriter output) {
    SegmentEncoder encoder = new SegmentEncoder(memtable, index);
    while (encoder.hasRemainingRows()) {
      encoder.encodeFrames(output);
    }
  }

  /**
   * Appends the segment to {@code file} through a small buffer, and adds its runs to {@code index}.
   */
  static void writeSegment(Memtable memtable, ListIndex index, StorageFile file)
      throws IOException {
    SegmentEncoder encoder = new SegmentEncoder(memtable, index);
    ByteWriter buffer = new ByteWriter();
    while (encoder.hasRemainingRows()) {
      encoder.encodeFrames(buffer);
      if (buffer.getLength() >= WRITE_BYTES || !encoder.hasRemainingRows()) {
        file.append(buffer.asByteBuffer());
        buffer.clear();
      }
    }
  }

  private boolean hasRemainingRows() {
    return encodedRowCount < values.getCount();
  }

  /**
   * Encodes one block, after the dictionary if it is the first and before the index if the last.
   */
  private void encodeFrames(ByteWriter output) {
    if (blockCount == 0) {
      int frameOffset = SegmentFrame.startFrame(SegmentFrame.Type.DICTIONARY, output);
      dictionary.writeTo(output);
      finishFrame(output, frameOffset);
    }
    encodeBlock(output);
    if (!hasRemainingRows()) {
      int frameOffset = SegmentFrame.startFrame(SegmentFrame.Type.INDEX, output);
      output.writeVarint(blockCount);
      output.writeBytes(indexEntries.getArray(), 0, indexEntries.getLength());
      output.writeInt(encodedBytes);
      finishFrame(output, frameOffset);
    }
  }

  private void encodeBlock(ByteWriter output) {
    addValues();
    addRuns();
    blockCount++;
    indexEntries.writeVarint(encodedBytes);
    indexEntries.writeVarint(keyId);
    int frameOffset = SegmentFrame.startFrame(SegmentFrame.Type.BLOCK, output);
    block.drainTo(dictionary, output);
    finishFrame(output, frameOffset);
  }

  private void finishFrame(ByteWriter output, int frameOffset) {
    Frames.finishFrame(output, frameOffset);
    encodedBytes += output.getLength() - frameOffset;
  }

  private void addValues() {
    int[] rows = sorted.rows().resize(values.getCount());
    int byteCount = 0;
    for (int rank = encodedRowCount;
        rank < values.getCount() && byteCount < StateStore.BLOCK_BYTES;
        rank++) {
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

  private void addRuns() {
    int blockEnd = encodedRowCount + block.getValues().getCount();
    while (encodedRowCount < blockEnd) {
      while (sorted.keyEnds().getInt(keyId) == encodedRowCount) {
        keyId++;
      }
      int rowCount = Math.min(sorted.keyEnds().getInt(keyId), blockEnd) - encodedRowCount;
      block.addRun(keyId, rowCount);
      index.addRows(keyId, rowCount);
      encodedRowCount += rowCount;
    }
  }
}
