package org.lossmeter.ledger.log;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.lossmeter.ledger.protocol.Fields;
import org.lossmeter.ledger.protocol.Limits;

/**
 * The layout of a node's only file: a sequence of records, each with a CRC32C of the rest of the
 * record (4 bytes), the record's total length (4), a type (1) and a body.
 *
 * <p>An entry's body is its stream's ID (4), the location of the stream's previous entry (8) and
 * the payload. A location packs a record's file position and length into one {@code long}.
 */
public final class LogFormat {
  public static final String FILE_NAME = "ledger.log";

  /** The first record: the attempt that the file belongs to. */
  static final byte IDENTITY = 1;

  /** Declares a stream name. Stream IDs count these records from 0. */
  static final byte STREAM = 2;

  static final byte ENTRY = 3;
  static final byte PROPOSAL = 4;

  /** Text for auditors: a restart, promise, fence or contact gap. */
  static final byte NOTE = 5;

  static final int LENGTH_OFFSET = Integer.BYTES;
  static final int TYPE_OFFSET = LENGTH_OFFSET + Integer.BYTES;
  static final int HEADER_BYTES = TYPE_OFFSET + 1;
  static final int PREVIOUS_LOCATION_OFFSET = HEADER_BYTES + Integer.BYTES;
  static final int PAYLOAD_OFFSET = PREVIOUS_LOCATION_OFFSET + Long.BYTES;

  private static final int LENGTH_BITS = 21;
  static final int MAX_RECORD_BYTES = (1 << LENGTH_BITS) - 1;

  private LogFormat() {}

  /** Appends a record to {@code output} and returns its length. */
  static int writeRecord(ByteBuf output, byte type, Consumer<ByteBuf> bodyWriter) {
    int start = output.writerIndex();
    bodyWriter.accept(output.writeZero(TYPE_OFFSET).writeByte(type));
    int length = output.writerIndex() - start;
    Limits.checkSize("the log record", length, MAX_RECORD_BYTES);
    output.setInt(start + LENGTH_OFFSET, length);
    output.setInt(start, computeChecksum(output.slice(start, length)));
    return length;
  }

  static boolean isIntact(ByteBuf record) {
    return record.getInt(0) == computeChecksum(record);
  }

  static long packLocation(long position, int length) {
    return (position << LENGTH_BITS) | length;
  }

  static long getPosition(long location) {
    return location >>> LENGTH_BITS;
  }

  static int getLength(long location) {
    return (int) (location & MAX_RECORD_BYTES);
  }

  static long getEndPosition(long location) {
    return getPosition(location) + getLength(location);
  }

  private static int computeChecksum(ByteBuf record) {
    return Fields.computeChecksum(
        record.nioBuffer(LENGTH_OFFSET, record.capacity() - LENGTH_OFFSET));
  }
}
