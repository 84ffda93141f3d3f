package org.lossmeter.network.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.channels.NotYetConnectedException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.ReplyDelivery;
import org.lossmeter.network.channel.DirectSocket;

/**
 * Reads everything that a socket has accepted before the socket is closed. It is first in the
 * pipeline, so every close passes through it. Confined to the channel's event loop.
 *
 * <p>A read followed by {@code close} discards what arrives between the two, and the process can be
 * stopped there for any time. After {@code shutdown(SHUT_RDWR)}, Linux keeps the queued bytes
 * readable and answers further ones with a reset, so the reads that follow miss nothing. Neither
 * {@code SHUT_RD} nor {@code SHUT_WR} alone has that effect.
 */
public final class SocketDrain extends ChannelDuplexHandler implements DirectSocket.Bypassable {
  private static final int READ_BYTES = 64 << 10;

  private final ReplyDelivery delivery;
  private boolean closing;

  private SocketDrain(ReplyDelivery delivery) {
    this.delivery = delivery;
  }

  /** No handler may be added in front of this one afterwards. */
  public static void attachChannel(Channel channel, ReplyDelivery delivery) {
    // Otherwise Netty closes the socket without the pipeline after a write error or an EOF.
    channel.config().setAutoClose(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.pipeline().addFirst(new SocketDrain(delivery));
  }

  /**
   * Reads what is queued in the socket of {@code channel} now, if it has this handler. An
   * impairment that starts afterwards then holds back no reply that had already arrived.
   */
  static void readQueuedBytes(Channel channel) {
    ChannelHandlerContext context = channel.pipeline().context(SocketDrain.class);
    Socket socket = findSocket(channel);
    if (context != null && socket != null && channel.config().isAutoRead()) {
      readUntilEmpty(context, socket);
    }
  }

  @Override
  public boolean isTransparent() {
    return true;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      if (!(context.channel() instanceof UnixChannel)) {
        delivery.markDrained();
      }
      if (context.pipeline().get(LinkHandler.class) == null) {
        context.channel().close();
      }
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (closing) {
      context.channel().closeFuture().addListener(closed -> promise.trySuccess());
      return;
    }
    closing = true;
    try {
      Socket socket = findSocket(context.channel());
      if (socket != null && shutDownSocket(socket) && readUntilEmpty(context, socket)) {
        delivery.markDrained();
      }
      LinkHandler link = context.pipeline().get(LinkHandler.class);
      if (link != null) {
        link.deliverDueInput();
      }
    } finally {
      context.close(promise);
    }
  }

  /**
   * Returns null if the channel is unconnected, or uses NIO, which cannot read after a shutdown.
   */
  private static @Nullable Socket findSocket(Channel channel) {
    return channel.isActive()
            && channel instanceof UnixChannel unixChannel
            && unixChannel.fd() instanceof Socket socket
        ? socket
        : null;
  }

  /** Returns whether the socket is known to accept no further bytes. */
  private static boolean shutDownSocket(Socket socket) {
    try {
      socket.shutdown();
      return true;
    } catch (NotYetConnectedException e) {
      // The peer has reset the connection. The queued bytes are still readable.
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns whether the receive queue was found empty. */
  private static boolean readUntilEmpty(ChannelHandlerContext context, Socket socket) {
    while (socket.isOpen()) {
      ByteBuf bytes = context.alloc().directBuffer(READ_BYTES);
      try {
        int byteCount = socket.read(bytes.nioBuffer(0, READ_BYTES), 0, READ_BYTES);
        if (byteCount <= 0) {
          return true;
        }
        context.fireChannelRead(bytes.writerIndex(byteCount).retain()).fireChannelReadComplete();
      } catch (IOException e) {
        // A read reports a reset only after the queued bytes.
        return e instanceof Errors.NativeIoException error
            && (error.expectedErr() == Errors.ERRNO_ECONNRESET_NEGATIVE
                || error.expectedErr() == Errors.ERRNO_EPIPE_NEGATIVE);
      } finally {
        bytes.release();
      }
    }
    return false;
  }
}
