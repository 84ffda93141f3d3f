package org.lossmeter.network;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;

/** Binds TCP listeners with the socket options that every process needs. */
public final class Listeners {
  private static final int MAX_ACCEPTS_PER_POLL = 1_024;

  private Listeners() {}

  /**
   * Listens on {@code host:port}; port 0 selects a free port. SO_REUSEADDR lets a process bind a
   * port that its agent has reserved. Blocks, so it must not run on an event loop of {@code group}.
   *
   * @param initializer a sharable handler that is added to each accepted channel
   */
  public static Channel bind(
      EventLoopGroup group, String host, int port, ChannelHandler initializer) throws IOException {
    ChannelFuture bound =
        createBootstrap(group)
            .channel(EventLoops.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, createAcceptLimit())
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(initializer)
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen on " + host + ":" + port + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return bound.channel();
  }

  /**
   * Returns a bootstrap that registers an accepted channel only after the current batch of epoll
   * events. Netty dispatches them by descriptor number, so a socket that reuses the number of one
   * closed earlier in the batch would get that socket's hang-up.
   */
  public static ServerBootstrap createBootstrap(EventLoopGroup group) {
    return new ServerBootstrap()
        .group(group)
        .handler(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                context.executor().execute(() -> context.fireChannelRead(accepted));
              }
            });
  }

  /**
   * By default, Netty's epoll transport accepts one connection per poll. A paced loop polls about
   * once per group commit, so a replica would wait behind the clients that move to a new primary.
   */
  private static RecvByteBufAllocator createAcceptLimit() {
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL);
  }

  public static int getPort(Channel listener) {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }
}
