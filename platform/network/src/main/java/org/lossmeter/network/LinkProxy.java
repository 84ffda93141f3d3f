package org.lossmeter.network;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.channel.Acceptor;
import org.lossmeter.network.channel.Channels;
import org.lossmeter.network.link.Relay;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.ProxyPlan;

/** A TCP proxy that emulates the link from one process to another, for any protocol. */
public final class LinkProxy implements AutoCloseable {
  private final Acceptor acceptor;
  private final ChannelGroup dialedChannels;

  private LinkProxy(Acceptor acceptor, ChannelGroup dialedChannels) {
    this.dialedChannels = dialedChannels;
    this.acceptor = acceptor;
  }

  /**
   * Listens on the port of {@code plan} and relays each connection to {@code target} under the
   * rules of {@code links}. Blocks until the port is bound.
   *
   * @param latency the minimum delay in each direction
   */
  public static LinkProxy start(
      EventLoopGroup group,
      String bindHost,
      ProxyPlan plan,
      Endpoint target,
      LinkTable links,
      Duration latency)
      throws IOException {
    return start(group, bindHost, plan, target, links, latency, Direction.BOTH);
  }

  /** The rules and the latency apply only in {@code direction}, as the dialing process sees it. */
  public static LinkProxy start(
      EventLoopGroup group,
      String bindHost,
      ProxyPlan plan,
      Endpoint target,
      LinkTable links,
      Duration latency,
      Direction direction)
      throws IOException {
    ChannelGroup dialedChannels = Channels.createChannelGroup();
    Consumer<Channel> initializer =
        channel -> {
          links.attachChannel(channel, plan.resolveDialer(), plan.to(), latency, direction);
          dialedChannels.add(channel);
        };
    return new LinkProxy(
        new Acceptor(
            links.selectProxyLoop(group),
            bindHost,
            plan.address().port(),
            accepted ->
                Relay.joinChannels(
                    accepted, Channels.connect(target, accepted.eventLoop(), initializer))),
        dialedChannels);
  }

  public int getPort() {
    return acceptor.getPort();
  }

  /** Closes the listener and its connections, and drops the bytes that they hold. */
  @Override
  public void close() {
    dialedChannels.close();
    acceptor.close();
  }
}
