package org.lossmeter.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian access to 8 bytes at once, at any offset of an array. */
public final class Words {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  /** Returns the 8 bytes at {@code offset}. Bytes past the end of {@code array} read as 0. */
  public static long getWord(byte[] array, int offset) {
    return offset <= array.length - Long.BYTES
        ? (long) LONG.get(array, offset)
        : getPartialWord(array, offset);
  }

  public static void setWord(byte[] array, int offset, long word) {
    LONG.set(array, offset, word);
  }

  /**
   * Copies {@code length} bytes and may overwrite the 8 that follow them in {@code destination}.
   * Unlike {@link System#arraycopy}, consecutive short copies overlap their cache misses.
   */
  public static void copyWithOverrun(
      byte[] source, int sourceOffset, byte[] destination, int destinationOffset, int length) {
    if (length > 4 * Long.BYTES) {
      System.arraycopy(source, sourceOffset, destination, destinationOffset, length);
      return;
    }
    setWord(destination, destinationOffset, getWord(source, sourceOffset));
    for (int offset = Long.BYTES;
        offset < 4 * Long.BYTES && offset < length;
        offset += Long.BYTES) {
      setWord(destination, destinationOffset + offset, getWord(source, sourceOffset + offset));
    }
  }

  private static long getPartialWord(byte[] array, int offset) {
    long word = 0;
    for (int index = array.length - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(array[index]);
    }
    return word;
  }
}
