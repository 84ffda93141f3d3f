package org.lossmeter.core;

/**
 * CRC32C of short inputs by slicing-by-8. Unlike {@link java.util.zip.CRC32C}, it resumes from a
 * saved state and has no loop over the last bytes. A state is the complement of the checksum of the
 * bytes so far. See journal/final-read.md for the gain.
 */
final class ShortCrc32c {
  private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;

  /** At index {@code 256 * n + b}: the state after byte {@code b} and {@code n} zero bytes. */
  private static final int[] TABLE = buildTable();

  private ShortCrc32c() {}

  /** Returns the state after {@code length} more bytes. */
  static int updateState(int state, byte[] array, int offset, int length) {
    if (length > Long.BYTES) {
      return updateStateByWords(state, array, offset, length);
    }
    if (length == 0) {
      return state;
    }
    int bitCount = Byte.SIZE * length;
    long unsignedState = Integer.toUnsignedLong(state);
    // Leading zero bytes leave a zero state unchanged, so a partial word is aligned to the end.
    long word = (Words.getWord(array, offset) ^ unsignedState) << (Long.SIZE - bitCount);
    int unconsumedState = (int) (unsignedState >>> (bitCount - 1) >>> 1);
    return unconsumedState ^ lookUpBytes((int) word, 4) ^ lookUpBytes((int) (word >>> 32), 0);
  }

  private static int updateStateByWords(int initialState, byte[] array, int offset, int length) {
    int state = initialState;
    for (int start = 0; start < length; start += Long.BYTES) {
      state = updateState(state, array, offset + start, Math.min(Long.BYTES, length - start));
    }
    return state;
  }

  private static int lookUpBytes(int bytes, int trailingZeroCount) {
    int base = 256 * trailingZeroCount;
    return TABLE[base + 768 + (bytes & 0xFF)]
        ^ TABLE[base + 512 + ((bytes >>> 8) & 0xFF)]
        ^ TABLE[base + 256 + ((bytes >>> 16) & 0xFF)]
        ^ TABLE[base + (bytes >>> 24)];
  }

  private static int[] buildTable() {
    int[] table = new int[256 * Long.BYTES];
    for (int index = 0; index < table.length; index++) {
      int state = index < 256 ? index : table[index - 256];
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        state = (state >>> 1) ^ (-(state & 1) & REFLECTED_POLYNOMIAL);
      }
      table[index] = state;
    }
    return table;
  }
}
