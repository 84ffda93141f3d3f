package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.lossmeter.adapters.sql.WireFormat;
import org.mariadb.jdbc.util.constants.ServerStatus;

/** COM_QUERY, and the OK packet of an INSERT. */
final class MysqlWireFormat implements WireFormat {
  /** The payload's length in three bytes, and the sequence ID. */
  private static final int HEADER_BYTES = 4;

  private static final byte COM_QUERY = 3;
  private static final int MAX_ONE_BYTE_INTEGER = 250;
  private static final int TWO_BYTE_INTEGER_PREFIX = 0xfc;

  /** The type, a row count and an insert ID of one byte each, the status and the warning count. */
  private static final int MIN_OK_BYTES = 7;

  private static final int UNUSUAL_STATUS =
      ServerStatus.IN_TRANSACTION
          | ServerStatus.MORE_RESULTS_EXISTS
          | ServerStatus.SERVER_SESSION_STATE_CHANGED;

  @Override
  public byte[] encodeStatement(String sql) {
    return ByteBuffer.allocate(HEADER_BYTES + 1 + sql.length())
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(1 + sql.length())
        .put(COM_QUERY)
        .put(sql.getBytes(US_ASCII))
        .array();
  }

  @Override
  public boolean isPlainAck(ByteBuf reply, int rowCount) {
    boolean longCount = rowCount > MAX_ONE_BYTE_INTEGER;
    if (reply.readableBytes() < HEADER_BYTES + MIN_OK_BYTES + (longCount ? Short.BYTES : 0)) {
      return false;
    }
    ByteBuf packet = reply.slice();
    return packet.readUnsignedMediumLE() == reply.readableBytes() - HEADER_BYTES
        // The sequence ID, and the type OK.
        && packet.readByte() == 1
        && packet.readByte() == 0
        && (longCount
            ? packet.readUnsignedByte() == TWO_BYTE_INTEGER_PREFIX
                && packet.readUnsignedShortLE() == rowCount
            : packet.readUnsignedByte() == rowCount)
        // The insert ID.
        && packet.readByte() == 0
        && (packet.readUnsignedShortLE() & UNUSUAL_STATUS) == 0;
  }
}
