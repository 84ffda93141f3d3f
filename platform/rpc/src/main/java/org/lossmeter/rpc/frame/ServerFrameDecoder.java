package org.lossmeter.rpc.frame;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.rpc.Handshake;
import org.lossmeter.rpc.HandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and answers the client's handshake, then passes its frames on. */
public final class ServerFrameDecoder extends FrameDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerFrameDecoder.class);
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 30;

  private final Handshake expected;
  private @Nullable Future<?> timeout;

  public ServerFrameDecoder(Handshake expected, int maxFrameBytes) {
    super(maxFrameBytes);
    this.expected = expected;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () -> {
                  context.close();
                },
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    cancelTimeout();
  }

  @Override
  void handleHandshake(ChannelHandlerContext context, String text) throws HandshakeException {
    cancelTimeout();
    String reply = HandshakeProtocol.computeReply(text, expected);
    context.writeAndFlush(ByteBufUtil.writeUtf8(context.alloc(), reply));
    if (!reply.isEmpty()) {
      throw new HandshakeException(reply);
    }
  }

  @Override
  void reportFailure(ChannelHandlerContext context, IOException cause) {
    LOGGER.warn(
        "Closing the connection from {}: {}",
        context.channel().remoteAddress(),
        cause.getMessage());
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
