package org.lossmeter.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** Encodes RESP2. The methods that take numbers and arrays allocate nothing. */
public final class Resp {
  private static final int CRLF = ('\r' << 8) | '\n';
  private static final int MAX_ERROR_CHARACTERS = 300;

  private Resp() {}

  public static byte[] encodeRequest(List<String> arguments) {
    ByteBuf buffer = Unpooled.buffer();
    writeArrayHeader(buffer, arguments.size());
    arguments.forEach(argument -> writeBulk(buffer, argument));
    byte[] request = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return request;
  }

  public static void writeArrayHeader(ByteBuf output, long elementCount) {
    writeNumberLine(output, '*', elementCount);
  }

  /** Writes a non-negative integer. */
  public static void writeInteger(ByteBuf output, long value) {
    writeNumberLine(output, ':', value);
  }

  public static void writeBulk(ByteBuf output, byte[] array, int offset, int length) {
    writeNumberLine(output, '$', length);
    output.writeBytes(array, offset, length).writeShort(CRLF);
  }

  /** Writes {@code prefix} and the first {@code length} bytes of {@code array} as one string. */
  public static void writeBulk(ByteBuf output, byte[] prefix, byte[] array, int length) {
    writeNumberLine(output, '$', (long) prefix.length + length);
    output.writeBytes(prefix).writeBytes(array, 0, length).writeShort(CRLF);
  }

  public static void writeBulk(ByteBuf output, byte[] value) {
    writeBulk(output, value, 0, value.length);
  }

  public static void writeBulk(ByteBuf output, String text) {
    writeBulk(output, text.getBytes(UTF_8));
  }

  public static void writeStatus(ByteBuf output, String text) {
    output.writeByte('+').writeBytes(text.getBytes(UTF_8)).writeShort(CRLF);
  }

  /** Writes {@code message} as one line of bounded length, since it may quote a client's input. */
  public static void writeError(ByteBuf output, String message) {
    String line = message.substring(0, Math.min(message.length(), MAX_ERROR_CHARACTERS));
    output
        .writeByte('-')
        .writeBytes(line.replace('\r', ' ').replace('\n', ' ').getBytes(UTF_8))
        .writeShort(CRLF);
  }

  private static void writeNumberLine(ByteBuf output, char type, long value) {
    long divisor = 1;
    while (divisor <= value / 10) {
      divisor *= 10;
    }
    output.writeByte(type);
    for (; divisor > 0; divisor /= 10) {
      output.writeByte('0' + (int) (value / divisor % 10));
    }
    output.writeShort(CRLF);
  }
}
