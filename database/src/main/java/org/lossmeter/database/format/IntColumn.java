package org.lossmeter.database.format;

import java.util.Arrays;
import java.util.Objects;
import org.lossmeter.core.Words;

/**
 * A reusable list of integers with a frame-of-reference encoding: the minimum and a bit width as
 * varints, then each element's difference from the minimum in that many bits. The encoding omits
 * the element count. Not thread-safe.
 */
public final class IntColumn {
  /** Equal elements take no space, so the size of the input does not bound their count. */
  static final int MAX_ENCODED_COUNT = 1 << 18;

  private int[] elements = new int[16];
  private int count;

  public int getCount() {
    return count;
  }

  public int getInt(int index) {
    return elements[Objects.checkIndex(index, count)];
  }

  public void addInt(int element) {
    resize(count + 1)[count - 1] = element;
  }

  /** Sets the count and returns the backing array. Added elements are unspecified. */
  public int[] resize(int newCount) {
    if (newCount > elements.length) {
      elements = Arrays.copyOf(elements, newCount + newCount / 2);
    }
    count = newCount;
    return elements;
  }

  public void writeTo(ByteWriter output) {
    checkEncodedCount(count);
    int minimum = elements[0];
    int maximum = minimum;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, elements[index]);
      maximum = Math.max(maximum, elements[index]);
    }
    int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maximum - minimum);
    output.writeVarint(Integer.toUnsignedLong(minimum));
    output.writeVarint(bitWidth);
    if (bitWidth > 0) {
      int offset = output.reserveBytes(countPackedBytes(bitWidth));
      packBits(output.getArray(), offset, minimum, bitWidth);
    }
  }

  /** Replaces the content with {@code newCount} decoded elements and returns the backing array. */
  public int[] readFrom(ByteReader input, int newCount) {
    checkEncodedCount(newCount);
    resize(newCount);
    int minimum = (int) input.readVarint();
    int bitWidth = input.readSize();
    if (bitWidth > Integer.SIZE) {
      throw new MalformedDataException("bit width " + bitWidth + " exceeds " + Integer.SIZE);
    }
    if (bitWidth == 0) {
      Arrays.fill(elements, 0, count, minimum);
    } else {
      unpackBits(input.getArray(), input.skipBytes(countPackedBytes(bitWidth)), minimum, bitWidth);
    }
    return elements;
  }

  private void packBits(byte[] array, int startOffset, int minimum, int bitWidth) {
    int[] source = elements;
    int offset = startOffset;
    long pendingBits = 0;
    int pendingBitCount = 0;
    for (int index = 0, end = count; index < end; index++) {
      pendingBits |= Integer.toUnsignedLong(source[index] - minimum) << pendingBitCount;
      pendingBitCount += bitWidth;
      Words.setWord(array, offset, pendingBits);
      offset += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  private void unpackBits(byte[] array, int startOffset, int minimum, int bitWidth) {
    int[] destination = elements;
    int mask = -1 >>> (Integer.SIZE - bitWidth);
    for (int index = 0, end = count; index < end; index++) {
      int bitOffset = index * bitWidth;
      long word = Words.getWord(array, startOffset + (bitOffset >>> 3));
      destination[index] = minimum + ((int) (word >>> (bitOffset & 7)) & mask);
    }
  }

  private int countPackedBytes(int bitWidth) {
    return (count * bitWidth + Byte.SIZE - 1) / Byte.SIZE;
  }

  private static void checkEncodedCount(int count) {
    if (count < 0 || count > MAX_ENCODED_COUNT) {
      throw new MalformedDataException(
          "element count " + count + " is not between 0 and " + MAX_ENCODED_COUNT);
    }
  }
}
