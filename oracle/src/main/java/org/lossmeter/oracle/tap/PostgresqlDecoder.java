package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes PostgreSQL's simple query protocol. A driver returns from a statement at ReadyForQuery,
 * so the reply counts there: a success after CommandComplete, and otherwise an error.
 */
final class PostgresqlDecoder implements WireDecoder {
  private static final char STARTUP = 0;
  private static final char QUERY = 'Q';
  private static final char COMMAND_COMPLETE = 'C';
  private static final char ERROR_RESPONSE = 'E';
  private static final char READY_FOR_QUERY = 'Z';
  private static final String UNIQUE_VIOLATION_FIELD = "\0C23505\0";
  private static final char DATA_ROW = 'D';

  /** A row of one column in which the server states its own address. */
  private static final Pattern ADDRESS_ROW =
      Pattern.compile("(?s)\\x00\\x01.{4}((?:\\d+\\.){3}\\d+:\\d+)");

  private record Message(char type, String body) {}

  private final ExchangeListener listener;
  private final SqlInserts inserts;
  private SqlInserts.Result pendingResult = SqlInserts.Result.ERROR;

  PostgresqlDecoder(ExchangeListener listener) {
    this.listener = listener;
    inserts = new SqlInserts(listener);
  }

  @Override
  public List<ChannelHandler> createRequestHandlers() {
    return List.of(
        new MessageDecoder(true), new MessageHandler<>(Message.class, this::handleRequest));
  }

  @Override
  public List<ChannelHandler> createReplyHandlers() {
    return List.of(
        new MessageDecoder(false), new MessageHandler<>(Message.class, this::handleReply));
  }

  private void handleRequest(Message message) {
    if (message.type() == QUERY) {
      inserts.recordStatement(message.body());
      pendingResult = SqlInserts.Result.ERROR;
    }
  }

  private void handleReply(Message message) {
    switch (message.type()) {
      case COMMAND_COMPLETE -> pendingResult = SqlInserts.Result.SUCCESS;
      case ERROR_RESPONSE ->
          pendingResult =
              message.body().contains(UNIQUE_VIOLATION_FIELD)
                  ? SqlInserts.Result.DUPLICATE_KEY
                  : SqlInserts.Result.ERROR;
      case READY_FOR_QUERY -> inserts.recordResult(pendingResult);
      case DATA_ROW -> {
        Matcher row = ADDRESS_ROW.matcher(message.body());
        if (row.matches()) {
          listener.recorder().setServerAddress(row.group(1));
        }
      }
      default -> {}
    }
  }

  /**
   * A message is a type byte, which the startup message lacks, then a length that counts itself.
   */
  private static final class MessageDecoder extends ByteToMessageDecoder {
    private boolean expectsStartup;

    MessageDecoder(boolean expectsStartup) {
      this.expectsStartup = expectsStartup;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      int typeBytes = expectsStartup ? 0 : 1;
      if (input.isReadable(typeBytes + Integer.BYTES)
          && input.isReadable(typeBytes + input.getInt(input.readerIndex() + typeBytes))) {
        char type = expectsStartup ? STARTUP : (char) input.readByte();
        int bodyLength = input.readInt() - Integer.BYTES;
        output.add(
            new Message(
                type, input.readCharSequence(bodyLength, StandardCharsets.UTF_8).toString()));
        expectsStartup = false;
      }
    }
  }
}
