package org.lossmeter.ledger.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A reusable buffer that holds one contiguous range of a file. Not thread-safe. */
final class FileWindow {
  private final PositionalReader file;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private long startPosition;
  private long endPosition;

  FileWindow(PositionalReader file) {
    this.file = file;
  }

  boolean containsRange(long position, int length) {
    return position >= startPosition && position + length <= endPosition;
  }

  void loadRange(long position, int length) throws IOException {
    if (buffer.capacity() < length) {
      buffer = Unpooled.wrappedBuffer(new byte[length + length / 4]);
    }
    ByteBuffer destination = ByteBuffer.wrap(buffer.array(), 0, length);
    while (destination.hasRemaining()) {
      if (file.read(destination, position + destination.position()) <= 0) {
        throw new EOFException("Ledger file ends before position " + (position + length));
      }
    }
    startPosition = position;
    endPosition = position + length;
  }

  /** Returns a view of a loaded range, valid until the next {@link #loadRange}. */
  ByteBuf getRange(long position, int length) {
    return buffer.slice((int) (position - startPosition), length);
  }
}
