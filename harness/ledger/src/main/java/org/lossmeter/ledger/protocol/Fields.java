package org.lossmeter.ledger.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Field encodings that messages and log records share. Integers are big-endian. */
public final class Fields {
  private Fields() {}

  /** Returns the CRC32C of the remaining bytes of {@code bytes}, which it consumes. */
  public static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public static void writeProposal(ByteBuf output, Proposal proposal) {
    writeString(output, proposal.getKey());
    output.writeLong(proposal.getControllerId());
    writeBytes(output, proposal.getValue());
  }

  public static Proposal readProposal(ByteBuf input) {
    return new Proposal(readString(input), input.readLong(), readBytes(input));
  }

  public static void writeString(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  public static String readString(ByteBuf input) {
    return new String(readBytes(input), UTF_8);
  }

  static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readLength(input)];
    input.readBytes(bytes);
    return bytes;
  }

  static <T> void writeList(ByteBuf output, List<T> elements, BiConsumer<ByteBuf, T> writer) {
    output.writeInt(elements.size());
    for (T element : elements) {
      writer.accept(output, element);
    }
  }

  static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> reader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = readLength(input); remaining > 0; remaining--) {
      elements.add(reader.apply(input));
    }
    return elements;
  }

  static long readIndex(ByteBuf input) {
    long index = input.readLong();
    if (index < 0) {
      throw new CorruptedFrameException("Entry index " + index + " is negative");
    }
    return index;
  }

  private static int readLength(ByteBuf input) {
    int length = input.readInt();
    if (length < 0 || length > input.readableBytes()) {
      throw new CorruptedFrameException(
          "Length " + length + " does not fit the remaining " + input.readableBytes() + " bytes");
    }
    return length;
  }
}
