package org.lossmeter.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.proxy.HttpProxyHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.channel.Channels;
import org.lossmeter.network.channel.UnusedConnectionReset;
import org.lossmeter.network.link.Relay;
import org.lossmeter.network.link.ReplyStalls;
import org.lossmeter.network.link.SocketDrain;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Sites;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.Link;

/**
 * Opens one process's connections to the other processes of its attempt, over emulated links. A
 * worker's connections to the database also get {@code conditions.timeout_share} and {@code
 * load.tap}. Thread-safe.
 */
public final class Dialer implements AutoCloseable {
  private static final String LOOPBACK_HOST = "127.0.0.1";
  private static final String TAP_NODE_HEADER = "X-Lossmeter-Node";
  private static final String TAP_WORKER_HEADER = "X-Lossmeter-Worker";

  private volatile AttemptPlan plan;
  private final String selfName;
  private final LinkTable links;
  private final boolean worker;
  private final Sites sites;
  private final @Nullable ReplyStalls replyStalls;
  private final Map<Link, Endpoint> forwarders = new ConcurrentHashMap<>();
  private final Map<Link, Endpoint> tapForwarders = new ConcurrentHashMap<>();
  private @Nullable EventLoopGroup forwarderGroup;

  /** {@code selfName} need not be a process of {@code plan}; no rule matches it then. */
  public Dialer(AttemptPlan plan, String selfName, LinkTable links) {
    this.plan = plan;
    this.selfName = selfName;
    this.links = links;
    worker =
        plan.getProcesses(Role.WORKER).stream()
            .anyMatch(process -> process.name().equals(selfName));
    TrialSettings settings = plan.settings();
    sites = new Sites(settings);
    double timeoutShare = settings.conditions().timeoutShare();
    replyStalls =
        timeoutShare > 0
            ? new ReplyStalls(
                timeoutShare,
                settings.load().timeout(),
                ProcessRandom.createGenerator(settings.seed(), selfName, "reply stalls"))
            : null;
  }

  public AttemptPlan getPlan() {
    return plan;
  }

  /** Later connections go to the addresses of {@code newPlan}. */
  public void updatePlan(AttemptPlan newPlan) {
    plan = newPlan;
  }

  public String getSelfName() {
    return selfName;
  }

  /** Connects to the process named {@code peer}, with {@code handler} last in the pipeline. */
  public ChannelFuture connect(String peer, EventLoop loop, ChannelHandler handler) {
    return openChannel(new Link(peer), loop, channel -> channel.pipeline().addLast(handler));
  }

  /**
   * Connects as {@link #connect} does, for a connection whose replies are counted. However the
   * channel closes, {@code handler} first gets every byte that has reached its socket and that no
   * link rule holds back. {@code delivery} says whether that succeeded.
   */
  public ChannelFuture connectClient(
      String peer, EventLoop loop, ChannelHandler handler, ReplyDelivery delivery) {
    return connectClient(new Link(peer), loop, handler, delivery);
  }

  public ChannelFuture connectClient(
      Link link, EventLoop loop, ChannelHandler handler, ReplyDelivery delivery) {
    String peer = link.target();
    Consumer<Channel> initializer =
        channel -> {
          SocketDrain.attachChannel(channel, delivery);
          channel.pipeline().addLast(handler);
        };
    Endpoint tap = findTap(peer);
    if (tap == null) {
      return openLink(link, loop, delivery, initializer);
    }
    if (replyStalls == null) {
      return openTunnel(peer, tap, openTapTarget(link), loop, initializer);
    }
    // Only a listener of its own tells which link behind the tap belongs to this connection.
    Channel listener =
        startForwarder(linkLoop -> openLink(link, linkLoop, delivery, channel -> {}));
    ChannelFuture connected = openTunnel(peer, tap, getEndpoint(listener), loop, initializer);
    connected.channel().closeFuture().addListener(closed -> listener.close());
    return connected;
  }

  /**
   * Returns a loopback address whose connections are relayed to {@code peer} as by {@link
   * #connect}, for drivers that open their own sockets. It is valid until {@link #close}.
   *
   * @throws UncheckedIOException if no port can be bound
   */
  public Endpoint openLocalEndpoint(String peer) {
    return openLocalEndpoint(new Link(peer));
  }

  public Endpoint openLocalEndpoint(Link link) {
    return forwarders.computeIfAbsent(
        link,
        key -> {
          if (findTap(link.target()) != null) {
            // Binding blocks, so it cannot be left to the forwarders' own event loop.
            openTapTarget(link);
          }
          return getEndpoint(
              startForwarder(
                  loop -> openChannel(link, loop, UnusedConnectionReset::attachChannel)));
        });
  }

  private ChannelFuture openChannel(Link link, EventLoop loop, Consumer<Channel> initializer) {
    String peer = link.target();
    Endpoint tap = findTap(peer);
    return tap == null
        ? openLink(link, loop, new ReplyDelivery(), initializer)
        : openTunnel(peer, tap, openTapTarget(link), loop, initializer);
  }

  /** The link is emulated behind the tap, so the tap never sees a reply that a rule withholds. */
  private ChannelFuture openTunnel(
      String peer, Endpoint tap, Endpoint target, EventLoop loop, Consumer<Channel> initializer) {
    HttpHeaders headers =
        new DefaultHttpHeaders()
            .add(TAP_NODE_HEADER, peer)
            .add(TAP_WORKER_HEADER, selfName + "." + ProcessHandle.current().pid());
    return Channels.connect(
        target,
        loop,
        channel -> {
          ChannelPipeline pipeline = channel.pipeline();
          HttpProxyHandler proxy =
              new HttpProxyHandler(new InetSocketAddress(tap.host(), tap.port()), headers);
          // The proxy and its codec leave an open tunnel, so the tap checks the direct socket path.
          List<ChannelHandler> tunnelHandlers =
              pipeline.addLast(proxy).toMap().values().stream().toList();
          proxy
              .connectFuture()
              .addListener(
                  connected ->
                      loop.execute(
                          () ->
                              tunnelHandlers.stream()
                                  .filter(
                                      handler ->
                                          connected.isSuccess()
                                              && pipeline.context(handler) != null)
                                  .forEach(pipeline::remove)));
          initializer.accept(channel);
        });
  }

  private ChannelFuture openLink(
      Link link, EventLoop loop, ReplyDelivery delivery, Consumer<Channel> initializer) {
    String peer = link.target();
    Endpoint route = plan.resolveRoute(selfName, peer, link.port());
    boolean direct = route.equals(plan.getProcess(peer).resolvePort(link.port()));
    return Channels.connect(
        direct && worker ? plan.resolveLinkEnd(selfName, peer, link.port()) : route,
        loop,
        channel -> {
          if (direct) {
            // A proxy or the namespaces' relay adds the latency of every other process.
            links.attachChannel(
                channel, selfName, peer, worker ? sites.getLatency(selfName, peer) : Duration.ZERO);
          }
          if (replyStalls != null && isClientLink(peer)) {
            replyStalls.scheduleStall(channel, delivery);
          }
          initializer.accept(channel);
        });
  }

  private boolean isClientLink(String peer) {
    return worker && plan.getProcess(peer).role().isUnderTest();
  }

  private @Nullable Endpoint findTap(String peer) {
    return isClientLink(peer) ? plan.settings().load().tap() : null;
  }

  private Endpoint openTapTarget(Link link) {
    Endpoint target = tapForwarders.get(link);
    return target != null
        ? target
        : tapForwarders.computeIfAbsent(
            link,
            key ->
                getEndpoint(
                    startForwarder(
                        loop -> openLink(link, loop, new ReplyDelivery(), channel -> {}))));
  }

  private static Endpoint getEndpoint(Channel listener) {
    return new Endpoint(LOOPBACK_HOST, Listeners.getPort(listener));
  }

  private synchronized Channel startForwarder(Function<EventLoop, ChannelFuture> connector) {
    if (forwarderGroup == null) {
      forwarderGroup = EventLoops.createGroup(1, "forwarder");
    }
    try {
      return Listeners.bind(
          forwarderGroup,
          LOOPBACK_HOST,
          0,
          Channels.createInitializer(
              accepted -> Relay.joinChannels(accepted, connector.apply(accepted.eventLoop()))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes the local endpoints and the connections through them. */
  @Override
  public synchronized void close() {
    if (forwarderGroup != null) {
      EventLoops.shutDownGroup(forwarderGroup);
    }
  }
}
