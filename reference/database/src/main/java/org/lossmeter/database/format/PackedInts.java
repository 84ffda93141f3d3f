package org.lossmeter.database.format;

import org.lossmeter.common.Words;

/**
 * A view of integers in frame-of-reference encoding: the minimum and a bit width as varints, then
 * each element's difference from the minimum in that many bits. The encoding omits the count.
 */
final class PackedInts {
  /** Equal elements take no space, so the size of the input does not bound their count. */
  static final int MAX_COUNT = 1 << 18;

  private final int minimum;
  private final int bitWidth;
  private final long mask;
  private final byte[] array;
  private final int offset;

  /** Consumes the encoding of {@code count} elements. */
  PackedInts(ByteReader input, int count) {
    minimum = (int) input.readVarint();
    bitWidth = input.readSize();
    mask = (1L << bitWidth) - 1;
    ByteReader bits = input.readPaddedSlice(countPackedBytes(count, bitWidth));
    array = bits.getArray();
    offset = bits.getOffset();
  }

  /** Encodes the first {@code count} of {@code elements} and returns the bit width. */
  static int encodeInts(int[] elements, int count, ByteWriter output) {
    int minimum = count == 0 ? 0 : elements[0];
    int maximum = minimum;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, elements[index]);
      maximum = Math.max(maximum, elements[index]);
    }
    int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maximum - minimum);
    output.writeVarint(Integer.toUnsignedLong(minimum));
    output.writeVarint(bitWidth);
    int offset = output.reserveBytes(countPackedBytes(count, bitWidth));
    if (bitWidth > 0) {
      packBits(elements, count, minimum, bitWidth, output.getArray(), offset);
    }
    return bitWidth;
  }

  /** Stores the first {@code count} elements in {@code elements}. */
  void unpackInts(int[] elements, int count) {
    for (int index = 0; index < count; index++) {
      elements[index] = minimum + (int) readBits(array, offset, index * bitWidth, mask);
    }
  }

  /** Stores {@code count} elements as bytes, 8 at a time, so it may overwrite 7 more. */
  void unpackBytes(byte[] destination, int count) {
    if (bitWidth > Byte.SIZE) {
      throw new MalformedDataException("bytes of " + bitWidth + " bits are out of range");
    }
    int width = bitWidth;
    long quadMask = (1L << (4 * width)) - 1;
    long pairMask = ((1L << (2 * width)) - 1) * 0x0000_0001_0000_0001L;
    long singleMask = mask * 0x0001_0001_0001_0001L;
    long minimums = minimum * 0x0101_0101_0101_0101L;
    for (int index = 0; index < count; index += Long.BYTES) {
      long bits = Words.getWord(array, offset + index / Long.BYTES * width);
      // Each step moves the upper half of every group of elements to a lane of its own.
      bits = (bits & quadMask) | (((bits >>> (4 * width)) & quadMask) << 32);
      bits = (bits & pairMask) | (((bits >>> (2 * width)) & pairMask) << 16);
      bits = (bits & singleMask) | (((bits >>> width) & singleMask) << 8);
      Words.setWord(destination, index, bits + minimums);
    }
  }

  /** Stores the running totals of {@code count} elements from index 1 on, and returns the last. */
  long unpackTotals(int[] totals, int count) {
    long total = 0;
    for (int index = 0; index < count; index++) {
      total += minimum + (bitWidth == 0 ? 0 : readBits(array, offset, index * bitWidth, mask));
      totals[index + 1] = (int) total;
    }
    return total;
  }

  /** Stores each element big-endian at {@code sliceOffset} in the slice with the same index. */
  void unpackInto(ByteSlices slices, int sliceOffset) {
    // The compiler would reload each field after every store through a VarHandle.
    byte[] array = this.array;
    int offset = this.offset;
    int bitWidth = this.bitWidth;
    long mask = this.mask;
    int minimum = this.minimum;
    byte[] destination = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int difference = bitWidth == 0 ? 0 : (int) readBits(array, offset, index * bitWidth, mask);
      ByteWriter.INT.set(destination, offsets[index] + sliceOffset, minimum + difference);
    }
  }

  int getMinimum() {
    return minimum;
  }

  private static long readBits(byte[] array, int offset, int bitOffset, long mask) {
    return (Words.getWord(array, offset + (bitOffset >>> 3)) >>> (bitOffset & 7)) & mask;
  }

  private static void packBits(
      int[] elements, int count, int minimum, int bitWidth, byte[] array, int startOffset) {
    int offset = startOffset;
    long pendingBits = 0;
    int pendingBitCount = 0;
    for (int index = 0; index < count; index++) {
      pendingBits |= Integer.toUnsignedLong(elements[index] - minimum) << pendingBitCount;
      pendingBitCount += bitWidth;
      Words.setWord(array, offset, pendingBits);
      offset += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  private static int countPackedBytes(int count, int bitWidth) {
    if (count < 0 || count > MAX_COUNT || bitWidth > Integer.SIZE) {
      throw new MalformedDataException(
          count + " elements of " + bitWidth + " bits are out of range");
    }
    return (count * bitWidth + Byte.SIZE - 1) / Byte.SIZE;
  }
}
