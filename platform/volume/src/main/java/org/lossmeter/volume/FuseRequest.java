package org.lossmeter.volume;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * One request of the FUSE protocol, which linux/fuse.h defines.
 *
 * @param threadId the caller, or 0 for the kernel's own requests
 * @param body the bytes after the header, valid until the next request is read
 */
record FuseRequest(
    int opcode, long id, long inodeId, int userId, int groupId, int threadId, ByteBuffer body) {
  private static final int HEADER_BYTES = 40;

  static FuseRequest parse(ByteBuffer message) {
    return new FuseRequest(
        message.getInt(4),
        message.getLong(8),
        message.getLong(16),
        message.getInt(24),
        message.getInt(28),
        message.getInt(32),
        message.slice(HEADER_BYTES, message.getInt(0) - HEADER_BYTES).order(message.order()));
  }

  /** Returns the null-terminated string at {@code offset} of the body. */
  String readName(int offset) {
    body.position(offset);
    return readNextName();
  }

  /** Returns the string after the one that was read last. */
  String readNextName() {
    int length = 0;
    while (body.get(body.position() + length) != 0) {
      length++;
    }
    byte[] name = new byte[length];
    body.get(name).get();
    return new String(name, StandardCharsets.UTF_8);
  }
}
