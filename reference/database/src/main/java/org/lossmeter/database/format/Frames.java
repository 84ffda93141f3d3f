package org.lossmeter.database.format;

import java.util.zip.CRC32C;

/** The unit of every database file: body length (4 bytes), CRC32C of the body (4 bytes), body. */
public final class Frames {
  public static final int HEADER_BYTES = 8;

  /** Upper bound of a frame in the log or the state file, header included. */
  public static final int MAX_FRAME_BYTES = 4 << 20;

  private Frames() {}

  /** Reserves a header and returns the offset to pass to {@link #finishFrame}. */
  public static int startFrame(ByteWriter output) {
    return output.reserveBytes(HEADER_BYTES);
  }

  /** Completes the frame that extends from {@code frameOffset} to the end of {@code output}. */
  public static void finishFrame(ByteWriter output, int frameOffset) {
    ByteReader body =
        new ByteReader(output.getArray(), frameOffset + HEADER_BYTES, output.getLength());
    output.setInt(frameOffset, body.getRemaining());
    output.setInt(frameOffset + Integer.BYTES, computeChecksum(body));
  }

  /** Returns the size of the next frame, header included, without advancing {@code input}. */
  public static int peekFrameBytes(ByteReader input) {
    int bodyLength = input.duplicate().readInt();
    if (!isValidBodyLength(bodyLength)) {
      throw new MalformedDataException("frame body length " + bodyLength + " is out of range");
    }
    return HEADER_BYTES + bodyLength;
  }

  public static boolean hasCompleteFrame(ByteReader input) {
    return input.getRemaining() >= HEADER_BYTES && peekFrameBytes(input) <= input.getRemaining();
  }

  /** Like {@link #hasCompleteFrame}, but false for a length that is out of range. */
  static boolean hasWellFormedFrame(ByteReader input) {
    return input.getRemaining() >= HEADER_BYTES
        && isValidBodyLength(input.duplicate().readInt())
        && hasCompleteFrame(input);
  }

  /** Consumes one frame, verifies its checksum and returns its body. */
  public static ByteReader readBody(ByteReader input) {
    int bodyLength = input.readInt();
    int expectedChecksum = input.readInt();
    ByteReader body = input.readSlice(bodyLength);
    if (computeChecksum(body) != expectedChecksum) {
      throw new MalformedDataException(
          "checksum mismatch in a frame body of " + bodyLength + " bytes");
    }
    return body;
  }

  /** Verifies the checksum of each frame, without advancing {@code frames}. */
  public static void verifyChecksums(ByteReader frames) {
    ByteReader input = frames.duplicate();
    while (input.hasRemaining()) {
      readBody(input);
    }
  }

  /**
   * Returns whether {@code input} starts with a complete frame, whatever its length field says:
   * whether some prefix of the bytes after the header has the header's checksum.
   */
  public static boolean hasCompleteBody(ByteReader input) {
    if (input.getRemaining() < HEADER_BYTES) {
      return false;
    }
    ByteReader frame = input.duplicate();
    frame.skipBytes(Integer.BYTES);
    int expectedChecksum = frame.readInt();
    CRC32C checksum = new CRC32C();
    while (frame.hasRemaining()) {
      checksum.update(frame.getArray()[frame.skipBytes(1)]);
      if ((int) checksum.getValue() == expectedChecksum) {
        return true;
      }
    }
    return false;
  }

  private static boolean isValidBodyLength(int bodyLength) {
    return bodyLength > 0 && bodyLength <= MAX_FRAME_BYTES - HEADER_BYTES;
  }

  private static int computeChecksum(ByteReader body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body.getArray(), body.getOffset(), body.getRemaining());
    return (int) checksum.getValue();
  }
}
