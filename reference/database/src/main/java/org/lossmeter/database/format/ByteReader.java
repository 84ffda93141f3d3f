package org.lossmeter.database.format;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A cursor over what a {@link ByteWriter} wrote. A read past the limit throws {@link
 * MalformedDataException}. Not thread-safe.
 */
public final class ByteReader {
  private final byte[] array;
  private final int limit;
  private int offset;

  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int offset, int limit) {
    this.array = array;
    this.offset = offset;
    this.limit = limit;
  }

  public byte[] getArray() {
    return array;
  }

  /** Returns the array index of the next byte. */
  public int getOffset() {
    return offset;
  }

  public int getRemaining() {
    return limit - offset;
  }

  public boolean hasRemaining() {
    return offset < limit;
  }

  /** Advances by {@code byteCount} and returns the array index of the first skipped byte. */
  public int skipBytes(int byteCount) {
    if (byteCount < 0 || byteCount > limit - offset) {
      throw new MalformedDataException("expected " + byteCount + " bytes, found " + getRemaining());
    }
    offset += byteCount;
    return offset - byteCount;
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(array, skipBytes(Integer.BYTES));
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      byte next = array[skipBytes(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("varint exceeds 63 bits");
  }

  /** Reads a varint that must fit an {@code int}. */
  public int readSize() {
    if (offset < limit && array[offset] >= 0) {
      return array[offset++];
    }
    long size = readVarint();
    if (size > Integer.MAX_VALUE) {
      throw new MalformedDataException("size " + size + " exceeds 31 bits");
    }
    return (int) size;
  }

  /** Returns a copy of the next length-prefixed field. */
  public byte[] readField() {
    int start = skipBytes(readSize());
    return Arrays.copyOfRange(array, start, offset);
  }

  /** Advances by {@code byteCount} and returns a reader of the skipped bytes. */
  public ByteReader readSlice(int byteCount) {
    int start = skipBytes(byteCount);
    return new ByteReader(array, start, offset);
  }

  /**
   * Like {@link #readSlice}, but copies if needed so that 8 bytes of the array follow the slice.
   */
  ByteReader readPaddedSlice(int byteCount) {
    int start = skipBytes(byteCount);
    return offset <= array.length - Long.BYTES
        ? new ByteReader(array, start, offset)
        : new ByteReader(Arrays.copyOfRange(array, start, offset + Long.BYTES), 0, byteCount);
  }

  /** Returns an independent cursor over the remaining bytes. */
  public ByteReader duplicate() {
    return new ByteReader(array, offset, limit);
  }

  /** Returns a view of the remaining bytes. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(array, offset, getRemaining());
  }
}
