package org.lossmeter.database.format;

import org.lossmeter.common.Words;

/**
 * Elias gamma codes of positive integers, as a length-prefixed field. An element takes {@code 2 *
 * floor(log2(element)) + 1} bits, so a few large elements do not widen the others as they do in
 * {@link PackedInts}. The encoding omits the count.
 */
public final class GammaInts {
  /** The longest code then fits one word at any bit offset. */
  private static final int MAX_EXPONENT = 27;

  private GammaInts() {}

  /** Encodes the elements of {@code column}, each of which must be from 1 to below 2^28. */
  public static void encodeInts(IntColumn column, ByteWriter output) {
    int count = column.getCount();
    int[] elements = column.resize(count);
    int bitCount = 0;
    for (int index = 0; index < count; index++) {
      bitCount += 2 * computeExponent(elements[index]) + 1;
    }
    int byteCount = (bitCount + Byte.SIZE - 1) / Byte.SIZE;
    output.writeVarint(byteCount);
    int offset = output.reserveBytes(byteCount);
    byte[] array = output.getArray();
    long pendingBits = 0;
    int pendingBitCount = 0;
    for (int index = 0; index < count; index++) {
      int exponent = computeExponent(elements[index]);
      long mantissa = elements[index] - (1L << exponent);
      pendingBits |= (2 * mantissa + 1) << (pendingBitCount + exponent);
      pendingBitCount += 2 * exponent + 1;
      Words.setWord(array, offset, pendingBits);
      offset += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  /** Replaces the content of {@code column} with the next {@code count} elements of the input. */
  public static void decodeInts(ByteReader input, int count, IntColumn column) {
    ByteReader bits = input.readPaddedSlice(input.readSize());
    int bitCount = Byte.SIZE * bits.getRemaining();
    if (count > bitCount) {
      throw new MalformedDataException(count + " gamma codes exceed " + bitCount + " bits");
    }
    int[] elements = column.resize(count);
    int bitOffset = 0;
    for (int index = 0; index < count; index++) {
      long word =
          Words.getWord(bits.getArray(), bits.getOffset() + (bitOffset >>> 3)) >>> (bitOffset & 7);
      int exponent = Long.numberOfTrailingZeros(word);
      bitOffset += 2 * exponent + 1;
      if (exponent > MAX_EXPONENT || bitOffset > bitCount) {
        throw new MalformedDataException("gamma code " + index + " is out of range");
      }
      elements[index] = (1 << exponent) | ((int) (word >>> (exponent + 1)) & ((1 << exponent) - 1));
    }
  }

  private static int computeExponent(int element) {
    int exponent = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(element);
    if (element <= 0 || exponent > MAX_EXPONENT) {
      throw new IllegalArgumentException("element " + element + " has no gamma code");
    }
    return exponent;
  }
}
