package org.lossmeter.network;

import java.util.Arrays;

/** The unsent bytes of a {@link DirectHandler}. Not thread-safe. */
public final class SendBuffer {
  private static final int INITIAL_BYTES = 128;
  private static final int MAX_RETAINED_BYTES = 4096;

  private byte[] array = new byte[INITIAL_BYTES];
  private int length;

  public int getLength() {
    return length;
  }

  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, length);
  }

  public void clear() {
    if (length > MAX_RETAINED_BYTES) {
      array = new byte[INITIAL_BYTES];
    }
    length = 0;
  }

  void writeBytes(byte[] source, int offset, int byteCount) {
    int start = reserveBytes(byteCount);
    System.arraycopy(source, offset, array, start, byteCount);
  }

  /** Appends {@code byteCount} unspecified bytes and returns their offset in {@link #getArray}. */
  int reserveBytes(int byteCount) {
    int start = length;
    length = Math.addExact(start, byteCount);
    if (length > array.length) {
      array = Arrays.copyOf(array, Math.max(length + INITIAL_BYTES, start + start / 2));
    }
    return start;
  }

  byte[] getArray() {
    return array;
  }
}
