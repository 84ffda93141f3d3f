package org.lossmeter.network;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Selects the Netty transport: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
  private EventLoops() {}

  /** Creates {@code threads} event loops on daemon threads whose names start with {@code name}. */
  public static EventLoopGroup createGroup(int threads, String name) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), createHandlerFactory());
  }

  /**
   * Creates one event loop that ignores its sockets until its next timer or task while {@code
   * inputCanWait} holds. The condition is evaluated on the loop. Only on such a loop can a {@link
   * DirectHandler} skip the pipeline.
   */
  public static EventLoopGroup createPacedGroup(String name, BooleanSupplier inputCanWait) {
    return new MultiThreadIoEventLoopGroup(
        1,
        new DefaultThreadFactory(name, true),
        executor -> new PacedIoHandler(createHandlerFactory().newHandler(executor), inputCanWait));
  }

  private static IoHandlerFactory createHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Starts to shut {@code group} down, without a quiet period. Its channels close. */
  public static void shutDownGroup(EventLoopGroup group) {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
