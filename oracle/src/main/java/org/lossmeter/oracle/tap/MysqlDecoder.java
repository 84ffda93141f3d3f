package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the MySQL text protocol. */
final class MysqlDecoder implements WireDecoder {
  private static final int LENGTH_BYTES = 3;
  private static final int MAX_PACKET_BYTES = 1 << 24;
  private static final int COM_QUERY = 3;
  private static final int ERROR_PACKET = 0xff;
  private static final int ER_DUP_ENTRY = 1062;

  /** A row of one column, after its length, in which the server states its own address. */
  private static final Pattern ADDRESS_ROW = Pattern.compile("(?s).((?:\\d+\\.){3}\\d+:\\d+)");

  private static final int MAX_ADDRESS_ROW_BYTES = 22;

  private final ExchangeListener listener;
  private final SqlInserts inserts;

  MysqlDecoder(ExchangeListener listener) {
    this.listener = listener;
    inserts = new SqlInserts(listener);
  }

  @Override
  public List<ChannelHandler> createRequestHandlers() {
    return createHandlers(
        packet -> {
          // Only a command has sequence ID 0; the handshake's packets have higher ones.
          if (packet.readByte() == 0 && packet.readByte() == COM_QUERY) {
            inserts.recordStatement(packet.toString(StandardCharsets.UTF_8));
          }
        });
  }

  @Override
  public List<ChannelHandler> createReplyHandlers() {
    return createHandlers(
        packet -> {
          packet.skipBytes(1);
          if (packet.readableBytes() <= MAX_ADDRESS_ROW_BYTES) {
            Matcher row = ADDRESS_ROW.matcher(packet.toString(StandardCharsets.ISO_8859_1));
            if (row.matches() && packet.getByte(packet.readerIndex()) == row.group(1).length()) {
              listener.recorder().setServerAddress(row.group(1));
            }
          }
          inserts.recordResult(decodeResult(packet));
        });
  }

  private static SqlInserts.Result decodeResult(ByteBuf payload) {
    if (payload.readUnsignedByte() != ERROR_PACKET) {
      return SqlInserts.Result.SUCCESS;
    }
    return payload.readUnsignedShortLE() == ER_DUP_ENTRY
        ? SqlInserts.Result.DUPLICATE_KEY
        : SqlInserts.Result.ERROR;
  }

  /** Passes each packet's sequence ID and payload to {@code consumer}. */
  private static List<ChannelHandler> createHandlers(Consumer<ByteBuf> consumer) {
    return List.of(
        new LengthFieldBasedFrameDecoder(
            ByteOrder.LITTLE_ENDIAN, MAX_PACKET_BYTES, 0, LENGTH_BYTES, 1, LENGTH_BYTES, true),
        new MessageHandler<>(ByteBuf.class, consumer));
  }
}
