package org.lossmeter.database.format;

import org.lossmeter.core.Words;

/**
 * A columnar encoding of byte strings that omits the high bits which they have in common.
 *
 * <p>The prefix of a string is as many 4-byte big-endian integers as the shortest string needs, at
 * most {@link #MAX_PREFIX_BYTES}, padded with zeros. The encoding is one {@link IntColumn} of
 * lengths, the suffixes unchanged, and one column for each integer of the prefix, last first. It
 * omits the string count. Not thread-safe.
 */
public final class SliceCodec {
  private static final int MAX_PREFIX_BYTES = 32;

  private final IntColumn lengthColumn = new IntColumn();
  private final IntColumn prefixColumn = new IntColumn();

  public void encodeSlices(ByteSlices slices, ByteWriter output) {
    int count = slices.getCount();
    int[] offsets = slices.getOffsets();
    int[] lengths = lengthColumn.resize(count);
    for (int index = 0; index < count; index++) {
      lengths[index] = offsets[index + 1] - offsets[index];
    }
    lengthColumn.writeTo(output);
    int prefixBytes = computePrefixBytes(lengths, count);
    int suffixOffset = output.reserveBytes((int) countSuffixBytes(lengths, count, prefixBytes));
    if (suffixOffset < output.getLength()) {
      gatherSuffixes(slices, prefixBytes, output.getArray(), suffixOffset);
    }
    for (int end = prefixBytes; end > 0; end -= Integer.BYTES) {
      gatherColumn(slices, end - Integer.BYTES, prefixColumn.resize(count));
      prefixColumn.writeTo(output);
    }
  }

  /** Replaces the content of {@code slices} with the next {@code count} strings of the input. */
  public void decodeSlices(ByteReader input, int count, ByteSlices slices) {
    int[] lengths = lengthColumn.readFrom(input, count);
    int prefixBytes = computePrefixBytes(lengths, count);
    long suffixBytes = countSuffixBytes(lengths, count, prefixBytes);
    int suffixOffset = input.skipBytes((int) Math.min(suffixBytes, Integer.MAX_VALUE));
    slices.resetSlices(lengths, count);
    // A store may overrun into the following strings. Storing suffixes first and columns from last
    // to first, each in string order, overwrites every such byte afterwards.
    if (suffixBytes > 0) {
      scatterSuffixes(input.getArray(), suffixOffset, slices, prefixBytes);
    }
    for (int end = prefixBytes; end > 0; end -= Integer.BYTES) {
      scatterColumn(prefixColumn.readFrom(input, count), slices, end - Integer.BYTES);
    }
  }

  private static int computePrefixBytes(int[] lengths, int count) {
    int minimum = MAX_PREFIX_BYTES;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, lengths[index]);
    }
    if (minimum < 0) {
      throw new MalformedDataException("string length " + minimum + " is negative");
    }
    return (minimum + Integer.BYTES - 1) & -Integer.BYTES;
  }

  private static long countSuffixBytes(int[] lengths, int count, int prefixBytes) {
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += Math.max(0, lengths[index] - prefixBytes);
    }
    return byteCount;
  }

  private static void gatherColumn(ByteSlices slices, int columnOffset, int[] column) {
    byte[] array = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int offset = offsets[index] + columnOffset;
      int paddingBits = Byte.SIZE * Math.max(0, offset + Integer.BYTES - offsets[index + 1]);
      column[index] = (int) ByteWriter.INT.get(array, offset) & (-1 << paddingBits);
    }
  }

  private static void scatterColumn(int[] column, ByteSlices slices, int columnOffset) {
    byte[] array = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      ByteWriter.INT.set(array, offsets[index] + columnOffset, column[index]);
    }
  }

  private static void gatherSuffixes(
      ByteSlices slices, int prefixBytes, byte[] destination, int startOffset) {
    int[] offsets = slices.getOffsets();
    int offset = startOffset;
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int end = offsets[index + 1];
      int length = Math.max(0, end - offsets[index] - prefixBytes);
      Words.copyWithOverrun(slices.getArray(), end - length, destination, offset, length);
      offset += length;
    }
  }

  private static void scatterSuffixes(
      byte[] source, int startOffset, ByteSlices slices, int prefixBytes) {
    int[] offsets = slices.getOffsets();
    int offset = startOffset;
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int end = offsets[index + 1];
      int length = Math.max(0, end - offsets[index] - prefixBytes);
      Words.copyWithOverrun(source, offset, slices.getArray(), end - length, length);
      offset += length;
    }
  }
}
