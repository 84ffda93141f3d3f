package org.lossmeter.network.channel;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.EventLoops;

/** Creates outgoing connections, channel groups and initializers. */
public final class Channels {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  private Channels() {}

  /** Connects to {@code target}; {@code initializer} runs on {@code loop} before the connect. */
  public static ChannelFuture connect(
      Endpoint target, EventLoop loop, Consumer<Channel> initializer) {
    return new Bootstrap()
        .group(loop)
        .channel(EventLoops.getSocketChannelClass())
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(initializer))
        .connect(new InetSocketAddress(target.host(), target.port()));
  }

  /** Creates a group that, once closed, also closes the channels that are added later. */
  public static ChannelGroup createChannelGroup() {
    return new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, /* stayClosed= */ true);
  }

  public static ChannelHandler createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }
}
