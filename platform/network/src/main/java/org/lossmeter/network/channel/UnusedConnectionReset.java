package org.lossmeter.network.channel;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;

/**
 * Ends a connection with a reset if it has carried no byte, also at the exit of the process. A
 * paused server that accepts it later then cannot count it as a failed handshake of this host.
 */
public final class UnusedConnectionReset extends ChannelDuplexHandler {
  private UnusedConnectionReset() {}

  public static void attachChannel(Channel channel) {
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
    channel.pipeline().addLast(new UnusedConnectionReset());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    detachChannel(context);
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    detachChannel(context);
    context.write(message, promise);
  }

  private void detachChannel(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      context.channel().config().setOption(ChannelOption.SO_LINGER, -1);
    }
    context.pipeline().remove(this);
  }
}
