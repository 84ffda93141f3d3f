package org.lossmeter.agent.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.Listeners;
import org.lossmeter.network.channel.Acceptor;
import org.lossmeter.network.channel.Channels;
import org.lossmeter.network.link.Relay;

/**
 * Lets processes outside the namespaces reach a node at its own address. The agent listens there
 * and relays through a Unix socket to a helper in the router's namespace, which no packet filter
 * affects.
 */
public final class Gateway {
  private static final int HEAP_MIB = 64;
  private static final int DIRECT_MIB = 512;

  private final List<Acceptor> listeners = new CopyOnWriteArrayList<>();

  Gateway() {}

  /** Runs the helper. Arguments: the directory of the Unix sockets, and the nodes' addresses. */
  public static void main(String[] arguments) throws IOException {
    EventLoopGroup group = EventLoops.createGroup(1, "gateway");
    for (String argument : List.of(arguments).subList(1, arguments.length)) {
      Endpoint address = Endpoint.parse(argument);
      Listeners.createBootstrap(group)
          .channel(EpollServerDomainSocketChannel.class)
          .childHandler(
              Channels.createInitializer(
                  accepted ->
                      Relay.joinChannels(
                          accepted,
                          Channels.connect(address, accepted.eventLoop(), channel -> {}))))
          .bind(resolveSocket(Path.of(arguments[0]), address))
          .syncUninterruptibly();
    }
    System.out.println(HelperProcess.READY_LINE);
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  void startRelays(RoutedNetwork network, Collection<Endpoint> addresses, EventLoop loop)
      throws IOException {
    Namespace router = network.getRouter();
    Path directory = router.getDirectoryAlias();
    List<String> command =
        new ArrayList<>(
            JavaCommands.buildCommand(
                new LaunchCommand.JavaMain(Gateway.class.getName(), HEAP_MIB, DIRECT_MIB),
                JitMode.OPTIMIZING));
    command.add(directory.toString());
    addresses.forEach(address -> command.add(address.toString()));
    network
        .startHelper(
            new ProcessBuilder(router.wrapAdminCommand(command)), "the namespaces' gateway")
        .discardOutput();
    for (Endpoint address : addresses) {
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
  }

  /** Idempotent. */
  void stopRelays() {
    listeners.forEach(Acceptor::close);
  }

  private static DomainSocketAddress resolveSocket(Path directory, Endpoint address) {
    return new DomainSocketAddress(directory.resolve(address.toString()).toString());
  }
}
