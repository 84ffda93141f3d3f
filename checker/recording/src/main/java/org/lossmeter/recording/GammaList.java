package org.lossmeter.recording;

import java.util.Arrays;

/**
 * An append-only list of positive numbers in Elias gamma code. A value with {@code n + 1}
 * significant bits is stored as {@code n} zero bits, a one bit and its {@code n} low bits. That is
 * at most {@code 1.5 * value} bits. Not thread-safe.
 */
final class GammaList {
  private static final long[] NO_WORDS = {};

  private long[] words = NO_WORDS;
  private long bitCount;

  /** Appends {@code value}, which must be at least 1. */
  void append(long value) {
    int lowBitCount = Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
    long code = ((value ^ Long.highestOneBit(value)) << 1) | 1;
    long position = bitCount + lowBitCount;
    int index = getWordIndex(position);
    // The word after the one in which a code starts always exists, for readWindow.
    if (index + 2 > words.length) {
      words = Arrays.copyOf(words, index + 2 + words.length / 2);
    }
    int shift = (int) position & (Long.SIZE - 1);
    words[index] |= code << shift;
    if (shift > 0) {
      words[index + 1] |= code >>> (Long.SIZE - shift);
    }
    bitCount = position + lowBitCount + 1;
  }

  long getBitCount() {
    return bitCount;
  }

  GammaList copy() {
    GammaList copy = new GammaList();
    copy.words = words.clone();
    copy.bitCount = bitCount;
    return copy;
  }

  Reader openReader() {
    return new Reader();
  }

  /** Returns the 64 bits from {@code position} on. */
  private long readWindow(long position) {
    int index = getWordIndex(position);
    int shift = (int) position & (Long.SIZE - 1);
    return shift == 0
        ? words[index]
        : (words[index] >>> shift) | (words[index + 1] << (Long.SIZE - shift));
  }

  private static int getWordIndex(long position) {
    return Math.toIntExact(position >>> 6);
  }

  /** Reads the values in order. The caller knows how many there are. */
  final class Reader {
    private long position;

    /** {@code bitPosition} is an earlier result of {@link #getBitCount}. */
    void seek(long bitPosition) {
      position = bitPosition;
    }

    long readNext() {
      int lowBitCount = Long.numberOfTrailingZeros(readWindow(position));
      long highestBit = 1L << lowBitCount;
      long lowBits = (readWindow(position + lowBitCount) >>> 1) & (highestBit - 1);
      position += 2L * lowBitCount + 1;
      return highestBit | lowBits;
    }
  }
}
