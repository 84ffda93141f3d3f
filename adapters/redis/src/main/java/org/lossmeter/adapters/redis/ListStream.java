package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.net.Socket;
import org.lossmeter.recording.RowSink;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.util.RedisInputStream;
import redis.clients.jedis.util.RedisOutputStream;

/**
 * Pipelines {@code LRANGE} commands, and streams their values through one buffer. Jedis would hold
 * an array for each value until the end of its reply. Not thread-safe.
 */
final class ListStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int TERMINATOR_BYTES = 2;

  private final RedisInputStream input;
  private final RedisOutputStream output;
  private byte[] value = new byte[0];

  ListStream(Socket socket) throws IOException {
    input = new RedisInputStream(socket.getInputStream(), BUFFER_BYTES);
    output = new RedisOutputStream(socket.getOutputStream(), BUFFER_BYTES);
  }

  void requestRange(String key, long firstIndex, int count) {
    Protocol.sendCommand(
        output,
        new CommandArguments(Protocol.Command.LRANGE)
            .add(key)
            .add(firstIndex)
            .add(firstIndex + count - 1));
  }

  void flushRequests() throws IOException {
    output.flush();
  }

  /** Passes the values of the next reply to {@code sink}, and returns their number. */
  int readRange(byte[] rowKey, RowSink sink) throws IOException {
    int count = readLength(Protocol.ASTERISK_BYTE);
    for (int index = 0; index < count; index++) {
      int length = readLength(Protocol.DOLLAR_BYTE);
      if (value.length < length + TERMINATOR_BYTES) {
        value = new byte[length + TERMINATOR_BYTES];
      }
      // The stream throws at its end.
      input.readNBytes(value, 0, length + TERMINATOR_BYTES);
      sink.acceptRow(rowKey, 0, rowKey.length, value, 0, length);
    }
    return count;
  }

  private int readLength(byte type) throws IOException {
    if (!input.peek(type)) {
      // An error reply throws the client's own exception.
      throw new IOException("unexpected reply to LRANGE: " + Protocol.read(input));
    }
    input.readByte();
    int length = input.readIntCrLf();
    if (length < 0) {
      throw new IOException("a reply to LRANGE has the length " + length);
    }
    return length;
  }
}
