package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import org.lossmeter.recording.RowBatch;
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
  private static final int MAX_BATCH_ROWS = 512;

  /** Holds the last terminator, and lets a sink read whole words at the end of an array. */
  private static final int PADDING_BYTES = Long.BYTES;

  /** All rows of a batch have the same key. */
  private static final int[] KEY_INDEXES = new int[MAX_BATCH_ROWS];

  private final RedisInputStream input;
  private final RedisOutputStream output;
  private final int[] valueOffsets = new int[MAX_BATCH_ROWS + 1];
  private byte[] values = new byte[0];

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
    byte[] keys = Arrays.copyOf(rowKey, rowKey.length + PADDING_BYTES);
    int[] keyOffsets = {0, rowKey.length};
    for (int remaining = count; remaining > 0; ) {
      int rowCount = readValues(Math.min(remaining, MAX_BATCH_ROWS));
      sink.acceptRows(new RowBatch(keys, keyOffsets, KEY_INDEXES, values, valueOffsets, rowCount));
      remaining -= rowCount;
    }
    return count;
  }

  /** Reads at least one value into {@link #values}, and returns their number. */
  private int readValues(int maxCount) throws IOException {
    int count = 0;
    for (int end = 0; count < maxCount && end < BUFFER_BYTES; ) {
      int length = readLength(Protocol.DOLLAR_BYTE);
      if (values.length - end - PADDING_BYTES < length) {
        values = Arrays.copyOf(values, Math.max(2 * values.length, end + length + PADDING_BYTES));
      }
      // The stream throws at its end. The next value overwrites the terminator.
      input.readNBytes(values, end, length + TERMINATOR_BYTES);
      end += length;
      valueOffsets[++count] = end;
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
