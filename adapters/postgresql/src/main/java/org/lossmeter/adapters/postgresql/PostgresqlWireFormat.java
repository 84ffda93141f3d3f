package org.lossmeter.adapters.postgresql;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.lossmeter.adapters.sql.WireFormat;

/** The simple query protocol. An ack is CommandComplete, and ReadyForQuery with status idle. */
final class PostgresqlWireFormat implements WireFormat {
  private static final byte[] READY_AND_IDLE = {'Z', 0, 0, 0, 5, 'I'};

  @Override
  public byte[] encodeStatement(String sql) {
    return encodeMessage('Q', sql);
  }

  @Override
  public boolean isPlainAck(ByteBuf reply, int rowCount) {
    byte[] complete = encodeMessage('C', "INSERT 0 " + rowCount);
    return reply.equals(
        Unpooled.wrappedBuffer(
            ByteBuffer.allocate(complete.length + READY_AND_IDLE.length)
                .put(complete)
                .put(READY_AND_IDLE)
                .array()));
  }

  /** The length includes itself and the text's terminator. */
  private static byte[] encodeMessage(char type, String text) {
    int length = Integer.BYTES + text.length() + 1;
    return ByteBuffer.allocate(1 + length)
        .put((byte) type)
        .putInt(length)
        .put(text.getBytes(US_ASCII))
        .array();
  }
}
