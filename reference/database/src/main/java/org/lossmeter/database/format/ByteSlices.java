package org.lossmeter.database.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.lossmeter.common.Words;
import org.lossmeter.recording.RowBatch;

/** A reusable list of byte strings that share one array. Not thread-safe. */
public final class ByteSlices {
  private final ByteWriter bytes = new ByteWriter();
  private int[] offsets = new int[8];
  private int count;

  /** Returns a view in which value {@code n} has the key at {@code keyIndexes[n]}. */
  public static RowBatch asRows(ByteSlices keys, int[] keyIndexes, ByteSlices values) {
    return new RowBatch(
        keys.getArray(), keys.offsets, keyIndexes, values.getArray(), values.offsets, values.count);
  }

  public void clear() {
    bytes.clear();
    count = 0;
  }

  /** Appends a slice and returns the offset in {@link #getArray} that the caller must fill. */
  public int reserveSlice(int length) {
    ensureSliceCapacity(count + 1);
    int offset = bytes.reserveBytes(length);
    offsets[++count] = offset + length;
    return offset;
  }

  public void addSlice(byte[] source, int offset, int length) {
    int start = reserveSlice(length);
    Words.copyWithOverrun(source, offset, getArray(), start, length);
  }

  public void addSlices(ByteSlices source) {
    int start = bytes.getLength();
    bytes.writeBytes(source.getArray(), 0, source.getByteCount());
    ensureSliceCapacity(count + source.count);
    for (int index = 1; index <= source.count; index++) {
      offsets[count + index] = start + source.offsets[index];
    }
    count += source.count;
  }

  /** Makes room in an empty list, so that it does not grow by copying. */
  public void ensureCapacity(int sliceCount, int byteCount) {
    if (sliceCount >= offsets.length) {
      offsets = new int[sliceCount + 1];
    }
    bytes.ensureCapacity(byteCount);
  }

  /**
   * Loads the slices {@code indexes[start..end)} into the CPU's cache, in loops so short that their
   * misses overlap. The caller must store the result, or the compiler removes the loads.
   */
  public int prefetchSlices(int[] indexes, int start, int end) {
    int[] sliceOffsets = offsets;
    byte[] array = getArray();
    int sum = 0;
    for (int rank = start; rank < end; rank++) {
      sum += sliceOffsets[indexes[rank]];
    }
    for (int rank = start; rank < end; rank++) {
      sum += array[sliceOffsets[indexes[rank]]] + array[sliceOffsets[indexes[rank] + 1]];
    }
    return sum;
  }

  /** Returns the total length of the slices. */
  public int getByteCount() {
    return bytes.getLength();
  }

  public int getCount() {
    return count;
  }

  public byte[] getArray() {
    return bytes.getArray();
  }

  public int getOffset(int index) {
    return offsets[Objects.checkIndex(index, count)];
  }

  public int getLength(int index) {
    return offsets[index + 1] - getOffset(index);
  }

  public byte[] copyBytes(int index) {
    return Arrays.copyOfRange(getArray(), getOffset(index), offsets[index + 1]);
  }

  public String getText(int index) {
    return new String(getArray(), getOffset(index), getLength(index), UTF_8);
  }

  /** Clears the list and returns an array for the offsets that {@link #reserveSlices} needs. */
  int[] resetOffsets(int sliceCount) {
    clear();
    ensureSliceCapacity(sliceCount);
    return offsets;
  }

  /** Creates unfilled slices at the offsets stored since {@link #resetOffsets}. */
  void reserveSlices(int sliceCount) {
    bytes.reserveBytes(offsets[sliceCount]);
    count = sliceCount;
  }

  /** Returns the backing array of offsets: the start of each slice, then the end of the last. */
  int[] getOffsets() {
    return offsets;
  }

  private void ensureSliceCapacity(int sliceCount) {
    if (sliceCount >= offsets.length) {
      growOffsets(sliceCount);
    }
  }

  private void growOffsets(int sliceCount) {
    offsets = Arrays.copyOf(offsets, sliceCount + sliceCount / 2);
  }
}
