package org.lossmeter.database.format;

import org.lossmeter.common.Words;

/**
 * A columnar encoding of byte strings that omits the high bits common to their leading fields.
 *
 * <p>A column is the 4-byte big-endian integer at one offset of every string. The prefix is up to
 * {@link #MAX_PREFIX_BYTES} of leading columns; it ends before the first that needs all 32 bits.
 * The encoding is the lengths, the prefix size, the suffixes unchanged, and the prefix's columns.
 * Lengths and columns are {@link PackedInts}. The string count is omitted. Not thread-safe.
 */
public final class SliceCodec {
  private static final int MAX_PREFIX_BYTES = 32;

  private final IntColumn column = new IntColumn();
  private final ByteWriter encodedColumns = new ByteWriter();

  public void encodeSlices(ByteSlices slices, ByteWriter output) {
    int count = slices.getCount();
    int[] elements = column.resize(count);
    int maxPrefixBytes = gatherLengths(slices, elements);
    column.writeTo(output);
    encodedColumns.clear();
    int prefixBytes = 0;
    int encodedPrefixBytes = 0;
    while (prefixBytes + Integer.BYTES <= maxPrefixBytes) {
      gatherColumn(slices, prefixBytes, elements);
      if (PackedInts.encodeInts(elements, count, encodedColumns) == Integer.SIZE) {
        break;
      }
      prefixBytes += Integer.BYTES;
      encodedPrefixBytes = encodedColumns.getLength();
    }
    output.writeVarint(prefixBytes);
    if (prefixBytes == 0) {
      output.writeBytes(slices.getArray(), 0, slices.getByteCount());
    } else {
      int offset = output.reserveBytes(slices.getByteCount() - count * prefixBytes);
      gatherSuffixes(slices, prefixBytes, output.getArray(), offset);
      output.writeBytes(encodedColumns.getArray(), 0, encodedPrefixBytes);
    }
  }

  /** Replaces the content of {@code slices} with the next {@code count} strings of the input. */
  public static void decodeSlices(ByteReader input, int count, ByteSlices slices) {
    PackedInts lengths = new PackedInts(input, count);
    int prefixBytes = input.readSize();
    if (prefixBytes > Math.min(MAX_PREFIX_BYTES, lengths.getMinimum())
        || prefixBytes % Integer.BYTES != 0) {
      throw new MalformedDataException(
          "prefix of " + prefixBytes + " bytes is invalid for strings of " + lengths.getMinimum());
    }
    long suffixBytes =
        lengths.unpackTotals(slices.resetOffsets(count), count) - (long) count * prefixBytes;
    ByteReader suffixes = input.readPaddedSlice((int) Math.min(suffixBytes, Integer.MAX_VALUE));
    slices.reserveSlices(count);
    if (prefixBytes == 0) {
      System.arraycopy(
          suffixes.getArray(), suffixes.getOffset(), slices.getArray(), 0, suffixes.getRemaining());
    } else {
      scatterSuffixes(suffixes.getArray(), suffixes.getOffset(), slices, prefixBytes);
    }
    for (int columnOffset = 0; columnOffset < prefixBytes; columnOffset += Integer.BYTES) {
      new PackedInts(input, count).unpackInto(slices, columnOffset);
    }
  }

  /** Fills {@code lengths} and returns the size of the longest possible prefix. */
  private static int gatherLengths(ByteSlices slices, int[] lengths) {
    int[] offsets = slices.getOffsets();
    int minimum = Math.min(MAX_PREFIX_BYTES, slices.getByteCount());
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      lengths[index] = offsets[index + 1] - offsets[index];
      minimum = Math.min(minimum, lengths[index]);
    }
    return minimum;
  }

  private static void gatherColumn(ByteSlices slices, int columnOffset, int[] column) {
    byte[] array = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      column[index] = (int) ByteWriter.INT.get(array, offsets[index] + columnOffset);
    }
  }

  private static void gatherSuffixes(
      ByteSlices slices, int prefixBytes, byte[] destination, int startOffset) {
    byte[] source = slices.getArray();
    int[] offsets = slices.getOffsets();
    int offset = startOffset;
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int start = offsets[index] + prefixBytes;
      int length = offsets[index + 1] - start;
      Words.copyWithOverrun(source, start, destination, offset, length);
      offset += length;
    }
  }

  /**
   * Each copy may overrun into the following strings, so this must precede storing the prefixes.
   */
  private static void scatterSuffixes(
      byte[] source, int startOffset, ByteSlices slices, int prefixBytes) {
    byte[] destination = slices.getArray();
    int[] offsets = slices.getOffsets();
    int offset = startOffset;
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int start = offsets[index] + prefixBytes;
      int length = offsets[index + 1] - start;
      Words.copyWithOverrun(source, offset, destination, start, length);
      offset += length;
    }
  }
}
