package org.lossmeter.agent.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.Listeners;
import org.lossmeter.network.TransparentRelay;
import org.lossmeter.network.channel.Acceptor;
import org.lossmeter.network.channel.Channels;
import org.lossmeter.network.link.Relay;
import org.lossmeter.process.ControlServer;
import org.lossmeter.storage.PowerSupply;

/**
 * Lets processes outside the namespaces reach a node at its own address. The agent listens there
 * and relays through a Unix socket to a helper in the router's namespace, which no packet filter
 * affects. The helper also runs the {@link TransparentRelay} between the nodes.
 */
public final class Gateway {
  private static final String CONFIGURATION_FILE = "gateway.json";
  private static final int HEAP_MIB = 64;
  private static final int DIRECT_MIB = 512;

  private final List<Acceptor> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable HelperProcess helper;

  Gateway() {}

  /**
   * What the helper needs besides its directory.
   *
   * @param latencies the one-way delays by client host and server host, where they are not zero
   * @param dataDirectory contains the {@link PowerSupply}
   * @param numbersByHost the numbers of the database nodes
   */
  record Configuration(
      List<Endpoint> addresses,
      Map<String, Map<String, Duration>> latencies,
      String dataDirectory,
      Map<String, Integer> numbersByHost) {
    Duration getLatency(String clientHost, String serverHost) {
      return latencies.getOrDefault(clientHost, Map.of()).getOrDefault(serverHost, Duration.ZERO);
    }
  }

  /** Runs the helper. Its argument is the directory of the configuration and the Unix sockets. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Configuration configuration =
        Json.fromBytes(
            Files.readAllBytes(directory.resolve(CONFIGURATION_FILE)), Configuration.class);
    EventLoopGroup group = EventLoops.createGroup(1, "gateway");
    for (Endpoint address : configuration.addresses) {
      Listeners.createBootstrap(group)
          .channel(EpollServerDomainSocketChannel.class)
          .childHandler(
              Channels.createInitializer(
                  accepted ->
                      Relay.joinChannels(
                          accepted,
                          Channels.connect(address, accepted.eventLoop(), channel -> {}))))
          .bind(resolveSocket(directory, address))
          .syncUninterruptibly();
    }
    TransparentRelay relay =
        new TransparentRelay(
            EventLoops.createGroup(1, "relay").next(),
            Interception.RELAY_ADDRESS,
            configuration::getLatency,
            new PowerSupply(Path.of(configuration.dataDirectory))
                .createPowerCheck(configuration.numbersByHost));
    ControlServer server = new ControlServer(System.in, System.out, relay);
    server.reportReady();
    server.serveUntilEndOfInput();
    Runtime.getRuntime().halt(0);
  }

  /** Returns the control of the {@link TransparentRelay}. */
  LinkControl startRelays(RoutedNetwork network, Configuration configuration, EventLoop loop)
      throws IOException {
    Namespace router = network.getRouter();
    Path directory = router.getDirectoryAlias();
    List<String> command =
        new ArrayList<>(
            JavaCommands.buildCommand(
                new LaunchCommand.JavaMain(Gateway.class.getName(), HEAP_MIB, DIRECT_MIB),
                JitMode.OPTIMIZING));
    command.add(directory.toString());
    Files.write(directory.resolve(CONFIGURATION_FILE), Json.toBytes(configuration));
    HelperProcess started =
        network.startHelper(
            new ProcessBuilder(router.wrapAdminCommand(command)), "the namespaces' gateway");
    helper = started;
    LinkControl relay = started.openLinkControl();
    for (Endpoint address : configuration.addresses) {
      Bootstrap bootstrap =
          new Bootstrap()
              .group(loop)
              .channel(EpollDomainSocketChannel.class)
              .handler(Channels.createInitializer(channel -> {}))
              .remoteAddress(resolveSocket(directory, address));
      listeners.add(
          new Acceptor(
              loop,
              address.host(),
              address.port(),
              accepted -> Relay.joinChannels(accepted, bootstrap.connect())));
    }
    return relay;
  }

  /** Returns whether the helper has exited by itself. */
  boolean hasFailed() {
    HelperProcess started = helper;
    return started != null && started.hasFailed();
  }

  /** Idempotent. */
  void stopRelays() {
    listeners.forEach(Acceptor::close);
  }

  private static DomainSocketAddress resolveSocket(Path directory, Endpoint address) {
    return new DomainSocketAddress(directory.resolve(address.toString()).toString());
  }
}
