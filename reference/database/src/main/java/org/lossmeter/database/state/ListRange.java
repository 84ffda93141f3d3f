package org.lossmeter.database.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.runtime.RefusedCommandException;

/** Collects a range of a list whose parts arrive from the last to the first. Not thread-safe. */
public final class ListRange {
  /** Upper bound of the values of one range, counting {@link #ROW_OVERHEAD_BYTES} for each. */
  public static final int MAX_BYTES = 64 << 20;

  private static final int ROW_OVERHEAD_BYTES = 7;

  /** The header of an array, and the reference to it. */
  private static final int PART_OVERHEAD_BYTES = 32;

  private final ArrayDeque<byte[]> parts = new ArrayDeque<>();
  private final ByteWriter fields = new ByteWriter();
  private final long startIndex;
  private final long endIndex;
  private long unreadRowCount;
  private long byteCount;
  private long bufferedBytes;

  /** Selects the rows from {@code startIndex} inclusive to {@code endIndex} exclusive. */
  ListRange(long listLength, long startIndex, long endIndex) {
    this.unreadRowCount = listLength;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
  }

  public long getRowCount() {
    return endIndex - startIndex;
  }

  /** Removes and returns the next length-prefixed values in list order; null after the last. */
  public @Nullable ByteReader pollValues() {
    byte[] part = parts.poll();
    if (part == null) {
      return null;
    }
    bufferedBytes -= part.length + PART_OVERHEAD_BYTES;
    return new ByteReader(part);
  }

  /** Returns the memory of the values that {@link #pollValues} has not returned yet. */
  public long getBufferedBytes() {
    return bufferedBytes;
  }

  boolean isComplete() {
    return unreadRowCount <= startIndex;
  }

  /** Takes the {@code rowCount} slices from {@code firstRow}, which precede earlier values. */
  void prependValues(ByteSlices values, int firstRow, int rowCount) {
    fields.clear();
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      fields.writeField(values.getArray(), values.getOffset(row), values.getLength(row));
    }
    prependValues(rowCount, fields.asReader());
  }

  /** Takes the {@code rowCount} values that precede those of the previous call. */
  void prependValues(int rowCount, ByteReader values) {
    long limit = Math.min(endIndex, unreadRowCount);
    unreadRowCount -= rowCount;
    int startOffset = values.getOffset();
    for (long index = unreadRowCount; index < limit; index++) {
      int length = values.readSize();
      values.skipBytes(length);
      if (index < startIndex) {
        startOffset = values.getOffset();
      } else {
        byteCount += length + ROW_OVERHEAD_BYTES;
      }
    }
    if (byteCount > MAX_BYTES) {
      throw new RefusedCommandException(
          "ERR range of "
              + getRowCount()
              + " values exceeds "
              + MAX_BYTES
              + " bytes; request a shorter range");
    }
    if (values.getOffset() > startOffset) {
      parts.addFirst(Arrays.copyOfRange(values.getArray(), startOffset, values.getOffset()));
      bufferedBytes += values.getOffset() - startOffset + PART_OVERHEAD_BYTES;
    }
  }
}
