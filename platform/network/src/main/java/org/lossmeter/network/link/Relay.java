package org.lossmeter.network.link;

import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what one channel reads to another on the same event loop, with one flush per batch of
 * reads, and stops reading the other while its own channel is unwritable.
 */
public final class Relay extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Relay.class);

  /** A read that fills its buffer costs a second system call, so a group commit should fit. */
  private static final int MIN_READ_BYTES = 16 << 10;

  private static final int MAX_READ_BYTES = 256 << 10;

  private final Channel destination;

  private Relay(Channel destination) {
    this.destination = destination;
  }

  /**
   * Relays between {@code accepted} and the channel of {@code dialed} once that is connected. If
   * the connect fails or {@code accepted} closes before it, both are closed and nothing is relayed.
   */
  public static void joinChannels(Channel accepted, ChannelFuture dialed) {
    ReadSuspension.DESTINATION_UNWRITABLE.setActive(accepted, true);
    addRelay(accepted, dialed.channel());
    addRelay(dialed.channel(), accepted);
    dialed.addListener(
        connected -> {
          if (connected.isSuccess()) {
            ReadSuspension.DESTINATION_UNWRITABLE.setActive(accepted, false);
          } else {
            accepted.close();
          }
        });
  }

  private static void addRelay(Channel source, Channel destination) {
    source
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
    source.pipeline().addLast(new Relay(destination));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (destination.isActive()) {
      destination.write(message, destination.voidPromise());
    } else {
      ReferenceCountUtil.release(message);
      // A connect that is still pending must not carry the rest of the stream.
      destination.close();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    destination.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    ReadSuspension.DESTINATION_UNWRITABLE.setActive(destination, !context.channel().isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    LinkHandler link = destination.pipeline().get(LinkHandler.class);
    if (!destination.isActive()) {
      destination.close();
    } else if (link != null) {
      link.endOutboundStream();
    } else {
      destination.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // An IOException is an ordinary disconnect.
    if (!(cause instanceof IOException)) {
      LOGGER.warn("Closing the relayed connection {}", context.channel(), cause);
    }
    context.close();
  }
}
