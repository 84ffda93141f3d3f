package org.lossmeter.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.channel.Channels;
import org.lossmeter.network.link.Relay;

/**
 * Relays the connections that a {@code tproxy} rule diverts to it, and keeps the address and port
 * of both ends. Its rules name hosts instead of processes. A {@link LinkRule.Kind#RESET} rule
 * aborts only the current connections, because the packet filter refuses new ones, and has one
 * count for all of them. Thread-safe.
 */
public final class TransparentRelay implements LinkControl {
  private record Connection(
      String clientHost, String serverHost, Channel accepted, Channel dialed) {}

  private final LinkTable links = new LinkTable();
  private final EventLoop loop;
  private final BiFunction<String, String, Duration> latencies;

  // Both are confined to the event loop.
  private final Set<Connection> connections = new HashSet<>();
  private final Map<String, LinkCount> resetsByRule = new HashMap<>();

  /**
   * Blocks until it listens on {@code address}. Needs {@code CAP_NET_ADMIN} in its namespace.
   *
   * @param latencies returns the minimum one-way delay between two hosts
   * @param hasPower whether bytes may leave a host
   */
  public TransparentRelay(
      EventLoop loop,
      Endpoint address,
      BiFunction<String, String, Duration> latencies,
      Predicate<String> hasPower) {
    this.loop = loop;
    this.latencies = latencies;
    links.setPowerCheck(hasPower);
    Listeners.createBootstrap(loop)
        .channel(EpollServerSocketChannel.class)
        .option(EpollChannelOption.IP_TRANSPARENT, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childHandler(Channels.createInitializer(this::relayConnection))
        .bind(address.host(), address.port())
        .syncUninterruptibly();
  }

  @Override
  public CompletableFuture<Void> addRule(LinkRule rule) {
    return rule.kind() == LinkRule.Kind.RESET
        ? CompletableFuture.runAsync(() -> abortConnections(rule), loop)
        : links.addRule(rule);
  }

  @Override
  public CompletableFuture<Void> removeRules(String id) {
    return links.removeRules(id);
  }

  @Override
  public CompletableFuture<List<LinkCount>> listCounts(String id) {
    return links
        .listCounts(id)
        .thenApplyAsync(
            counts ->
                Stream.concat(counts.stream(), Stream.ofNullable(resetsByRule.get(id))).toList(),
            loop);
  }

  @Override
  public CompletableFuture<Void> discardFrom(String deadHost) {
    return links.discardFrom(deadHost);
  }

  private void relayConnection(Channel accepted) {
    InetSocketAddress client = (InetSocketAddress) accepted.remoteAddress();
    InetSocketAddress server = (InetSocketAddress) accepted.localAddress();
    String clientHost = client.getAddress().getHostAddress();
    String serverHost = server.getAddress().getHostAddress();
    // LinkHandler ignores the local address of a connect, so the bind is a step of its own.
    ChannelFuture bound =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(EpollChannelOption.IP_TRANSPARENT, true)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                Channels.createInitializer(
                    dialed ->
                        links.attachChannel(
                            dialed,
                            clientHost,
                            serverHost,
                            latencies.apply(clientHost, serverHost))))
            .bind(client);
    Connection connection = new Connection(clientHost, serverHost, accepted, bound.channel());
    connections.add(connection);
    for (Channel channel : List.of(accepted, connection.dialed)) {
      channel
          .closeFuture()
          .addListener(
              closed -> {
                if (!accepted.isOpen() && !connection.dialed.isOpen()) {
                  connections.remove(connection);
                }
              });
    }
    ChannelPromise connected = connection.dialed.newPromise();
    connected.addListener(
        result -> {
          if (!result.isSuccess()) {
            abortConnection(connection);
          }
        });
    Relay.joinChannels(accepted, connected);
    bound.addListener(
        result -> {
          if (result.isSuccess()) {
            connection.dialed.connect(server, connected);
          } else {
            connected.tryFailure(result.cause());
          }
        });
  }

  private void abortConnections(LinkRule rule) {
    for (Connection connection : List.copyOf(connections)) {
      if (rule.matchesDirection(connection.clientHost, connection.serverHost)
          || rule.matchesDirection(connection.serverHost, connection.clientHost)) {
        abortConnection(connection);
        resetsByRule.merge(
            rule.id(),
            new LinkCount(connection.clientHost, connection.serverHost, 1),
            (sum, added) -> new LinkCount(sum.sender(), sum.receiver(), sum.count() + 1));
      }
    }
  }

  /** Also drops what the kernel has yet to send, which an orderly close would deliver later. */
  private static void abortConnection(Connection connection) {
    List<Channel> channels =
        Stream.of(connection.accepted, connection.dialed).filter(Channel::isOpen).toList();
    channels.forEach(channel -> channel.config().setOption(ChannelOption.SO_LINGER, 0));
    channels.forEach(Channel::close);
  }
}
