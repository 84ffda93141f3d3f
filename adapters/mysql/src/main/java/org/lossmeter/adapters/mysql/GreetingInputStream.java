package org.lossmeter.adapters.mysql;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Replaces a wide collation in the server's greeting. The driver repeats that collation in its
 * reply, but no client may use ucs2, utf16 or utf32. Not thread-safe.
 */
final class GreetingInputStream extends FilterInputStream {
  private static final int PROTOCOL_OFFSET = 4;
  private static final int PROTOCOL_VERSION = 10;

  /** After the version's terminator: the connection ID, a scramble, a filler and capabilities. */
  private static final int COLLATION_DISTANCE = 1 + 4 + 8 + 1 + 2;

  private static final byte UTF8MB4_GENERAL_CI = 45;

  private int position;
  private int collationOffset = -1;
  private boolean finished;

  GreetingInputStream(InputStream input) {
    super(input);
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = in.read(buffer, offset, length);
    for (int index = offset; !finished && index < offset + count; index++, position++) {
      int value = Byte.toUnsignedInt(buffer[index]);
      if (position == PROTOCOL_OFFSET) {
        // The server may send an error instead.
        finished = value != PROTOCOL_VERSION;
      } else if (position == collationOffset) {
        buffer[index] = isWide(value) ? UTF8MB4_GENERAL_CI : buffer[index];
        finished = true;
      } else if (position > PROTOCOL_OFFSET && collationOffset < 0 && value == 0) {
        collationOffset = position + COLLATION_DISTANCE;
      }
    }
    return count;
  }

  private static boolean isWide(int collationId) {
    return switch (collationId) {
      case 35, 54, 55, 56, 60, 61, 62, 90 -> true;
      default -> collationId >= 101 && collationId <= 183;
    };
  }
}
