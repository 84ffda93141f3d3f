package org.lossmeter.network.channel;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import java.io.IOException;
import java.util.function.Consumer;
import org.lossmeter.network.Listeners;

/** A listener that closes its accepted connections along with itself. */
public final class Acceptor implements AutoCloseable {
  private final ChannelGroup connections = Channels.createChannelGroup();
  private final Channel listener;

  /** Binds as {@link Listeners#bind} does, and passes each connection to {@code initializer}. */
  public Acceptor(EventLoopGroup group, String host, int port, Consumer<Channel> initializer)
      throws IOException {
    listener =
        Listeners.bind(
            group,
            host,
            port,
            Channels.createInitializer(
                channel -> {
                  connections.add(channel);
                  initializer.accept(channel);
                }));
  }

  public int getPort() {
    return Listeners.getPort(listener);
  }

  /** Waits until the port is released, unless it is called on the listener's event loop. */
  @Override
  public void close() {
    if (!listener.isOpen()) {
      return;
    }
    ChannelFuture closed = listener.close();
    connections.close();
    if (!listener.eventLoop().inEventLoop()) {
      closed.awaitUninterruptibly();
    }
  }
}
