package org.lossmeter.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** Encodes RESP2. The methods that take numbers and arrays allocate nothing. */
public final class Resp {
  private static final int MAX_DIGIT_COUNT = 19;
  private static final int MAX_ERROR_CHARACTERS = 300;

  private Resp() {}

  public static byte[] encodeRequest(List<String> arguments) {
    SendBuffer buffer = new SendBuffer();
    writeArrayHeader(buffer, arguments.size());
    arguments.forEach(argument -> writeBulk(buffer, argument));
    return buffer.toByteArray();
  }

  public static void writeArrayHeader(SendBuffer output, long elementCount) {
    writeNumberLine(output, '*', elementCount);
  }

  /** Writes a non-negative integer. */
  public static void writeInteger(SendBuffer output, long value) {
    writeNumberLine(output, ':', value);
  }

  public static void writeBulk(SendBuffer output, byte[] array, int offset, int length) {
    writeBulkHeader(output, length);
    output.writeBytes(array, offset, length);
    writeLineEnd(output);
  }

  /** The content and {@link #writeLineEnd} must follow. */
  public static void writeBulkHeader(SendBuffer output, long length) {
    writeNumberLine(output, '$', length);
  }

  public static void writeLineEnd(SendBuffer output) {
    int offset = output.reserveBytes(2);
    output.getArray()[offset] = '\r';
    output.getArray()[offset + 1] = '\n';
  }

  /** Writes {@code prefix} and the first {@code length} bytes of {@code array} as one string. */
  public static void writeBulk(SendBuffer output, byte[] prefix, byte[] array, int length) {
    writeBulkHeader(output, (long) prefix.length + length);
    output.writeBytes(prefix);
    output.writeBytes(array, 0, length);
    writeLineEnd(output);
  }

  public static void writeBulk(SendBuffer output, byte[] value) {
    writeBulk(output, value, 0, value.length);
  }

  public static void writeBulk(SendBuffer output, String text) {
    writeBulk(output, text.getBytes(UTF_8));
  }

  public static void writeStatus(SendBuffer output, String text) {
    output.writeBytes(("+" + text).getBytes(UTF_8));
    writeLineEnd(output);
  }

  /** Writes {@code message} as one line of bounded length, since it may quote a client's input. */
  public static void writeError(SendBuffer output, String message) {
    String line = message.substring(0, Math.min(message.length(), MAX_ERROR_CHARACTERS));
    output.writeBytes(("-" + line.replace('\r', ' ').replace('\n', ' ')).getBytes(UTF_8));
    writeLineEnd(output);
  }

  private static void writeNumberLine(SendBuffer output, char type, long value) {
    int digitCount = 1;
    for (long limit = 10; digitCount < MAX_DIGIT_COUNT && limit <= value; limit *= 10) {
      digitCount++;
    }
    int offset = output.reserveBytes(digitCount + 3);
    byte[] array = output.getArray();
    array[offset] = (byte) type;
    long remaining = value;
    for (int index = digitCount; index > 0; index--) {
      // Divides by 10. The quick compiler would call the runtime for a 64-bit division.
      long quotient =
          remaining <= Integer.MAX_VALUE ? (remaining * 0xCCCCCCCDL) >>> 35 : remaining / 10;
      array[offset + index] = (byte) ('0' + remaining - 10 * quotient);
      remaining = quotient;
    }
    array[offset + digitCount + 1] = '\r';
    array[offset + digitCount + 2] = '\n';
  }
}
