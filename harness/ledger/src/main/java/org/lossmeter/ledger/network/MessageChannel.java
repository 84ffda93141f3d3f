package org.lossmeter.ledger.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import org.lossmeter.ledger.protocol.Connection;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.MessageCodec;
import org.lossmeter.rpc.FrameHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries messages over one framed connection. A malformed frame closes the connection. Messages
 * are dropped while 4 MiB wait to be sent, so a slow receiver costs bounded memory.
 */
abstract class MessageChannel extends FrameHandler implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageChannel.class);
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 4 << 20);

  private final Channel channel;

  MessageChannel(Channel channel) {
    super(channel);
    this.channel = channel;
    channel.config().setWriteBufferWaterMark(WATER_MARK);
  }

  abstract void handleMessage(Message message);

  @Override
  public final void send(Message message) {
    sendFrame(encodeFrame(message));
  }

  static ByteBuf encodeFrame(Message message) {
    ByteBuf frame = allocateFrame(MessageCodec.estimateSize(message));
    MessageCodec.encode(message, frame);
    return frame;
  }

  final void sendFrame(ByteBuf frame) {
    if (channel.isActive() && channel.isWritable()) {
      writeFrame(frame);
    }
  }

  @Override
  protected final void handleFrame(ByteBuf frame) {
    Message message = MessageCodec.decode(frame);
    FailFast.runTask(() -> handleMessage(message));
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.info("Closing ledger connection {}: {}", channel, cause.toString());
    context.close();
  }
}
