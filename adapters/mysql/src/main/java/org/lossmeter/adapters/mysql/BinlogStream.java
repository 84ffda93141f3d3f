package org.lossmeter.adapters.mysql;

import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import com.github.shyiko.mysql.binlog.network.ServerException;
import com.github.shyiko.mysql.binlog.network.protocol.ErrorPacket;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Predicate;

/**
 * Splits the reply to a binary log request into events. The client library would copy each one into
 * the heap, although another application's can have a gigabyte. Not thread-safe.
 */
final class BinlogStream {
  /** A packet of this size is continued by the next one. */
  private static final int MAX_PACKET_BYTES = 0xffffff;

  private static final int ERROR_MARKER = 0xff;
  private static final int END_MARKER = 0xfe;

  private final ByteArrayInputStream input;
  private final InputStream message = new MessageInput();
  private int remainingBytes;
  private boolean continued;

  BinlogStream(ByteArrayInputStream input) {
    this.input = input;
  }

  /**
   * Passes each result of {@link BinlogDecoder#readEvent} to {@code consumer}, until that returns
   * false or the log ends.
   */
  void readEvents(boolean keepsPayloads, Predicate<byte[]> consumer) throws IOException {
    byte[] event;
    do {
      startPacket();
      int marker = message.read();
      if (marker == END_MARKER) {
        return;
      }
      if (marker == ERROR_MARKER) {
        ErrorPacket error = new ErrorPacket(message.readAllBytes());
        throw new ServerException(
            error.getErrorMessage(), error.getErrorCode(), error.getSqlState());
      }
      event = BinlogDecoder.readEvent(message, keepsPayloads);
      if (event.length == 0 || message.read() >= 0) {
        throw new IOException("a packet of the binary log does not hold exactly one event");
      }
    } while (consumer.test(event));
  }

  private void startPacket() throws IOException {
    remainingBytes = input.readInteger(3);
    input.read(); // sequence number
    continued = remainingBytes == MAX_PACKET_BYTES;
  }

  /** The rest of the current packet and its continuations. */
  private final class MessageInput extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (remainingBytes == 0 && continued) {
        startPacket();
      }
      if (remainingBytes == 0) {
        return -1;
      }
      int count = Math.min(length, remainingBytes);
      input.fill(bytes, offset, count);
      remainingBytes -= count;
      return count;
    }
  }
}
