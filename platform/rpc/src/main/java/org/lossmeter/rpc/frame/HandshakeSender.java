package org.lossmeter.rpc.frame;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import org.lossmeter.rpc.Handshake;

/**
 * Writes the handshake ahead of every other frame, then leaves the pipeline. Listeners of the
 * connect future run before {@code channelActive}, so a write may be the first event.
 */
public final class HandshakeSender extends ChannelDuplexHandler {
  private final Handshake handshake;

  public HandshakeSender(Handshake handshake) {
    this.handshake = handshake;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendHandshake(context);
    context.fireChannelActive();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    sendHandshake(context);
    context.write(message, promise);
  }

  private void sendHandshake(ChannelHandlerContext context) {
    context.writeAndFlush(
        ByteBufUtil.writeUtf8(context.alloc(), HandshakeProtocol.formatRequest(handshake)));
    context.pipeline().remove(this);
  }
}
