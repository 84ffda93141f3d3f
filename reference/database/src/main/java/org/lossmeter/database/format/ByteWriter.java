package org.lossmeter.database.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable, growing output buffer. Fixed-width numbers are big-endian. Not thread-safe. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] array = new byte[256];
  private int length;

  /**
   * Returns the backing array, which the next write may replace. At least 8 unused bytes follow the
   * content, so a word access may start at any offset up to the length.
   */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  /** Appends {@code byteCount} unspecified bytes and returns the offset of the first. */
  public int reserveBytes(int byteCount) {
    ensureCapacity(byteCount);
    length += byteCount;
    return length - byteCount;
  }

  public void setInt(int offset, int value) {
    INT.set(array, offset, value);
  }

  public void writeInt(int value) {
    setInt(reserveBytes(Integer.BYTES), value);
  }

  /** Appends a non-negative {@code value} in LEB128 encoding. */
  public void writeVarint(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    long remainder = value;
    while ((remainder & ~0x7FL) != 0) {
      array[length++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    array[length++] = (byte) remainder;
  }

  public void writeBytes(byte[] source, int offset, int byteCount) {
    int start = reserveBytes(byteCount);
    System.arraycopy(source, offset, array, start, byteCount);
  }

  /** Appends a field: {@code byteCount} as a varint, then the bytes. */
  public void writeField(byte[] source, int offset, int byteCount) {
    writeVarint(byteCount);
    writeBytes(source, offset, byteCount);
  }

  /** Returns a view of the content that is valid until the next write. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(array, 0, length);
  }

  /** Returns a reader of the content that is valid until the next write. */
  public ByteReader asReader() {
    return new ByteReader(array, 0, length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, length);
  }

  void ensureCapacity(int byteCount) {
    if (byteCount > array.length - length - Long.BYTES) {
      growArray(byteCount);
    }
  }

  /** Separate, so that the quick compiler inlines {@link #ensureCapacity}. */
  private void growArray(int byteCount) {
    int capacity = Math.addExact(length + Long.BYTES, byteCount);
    array = Arrays.copyOf(array, Math.max(capacity, length + length / 2));
  }
}
