package org.lossmeter.agent.network;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkProxy;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.ReservedPorts;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ProxyPlan;
import org.lossmeter.settings.Role;

/**
 * Runs every process in the machine's own network. Link rules act in a user-space proxy for each
 * link of the topology, and inside lossmeter's own processes.
 */
public final class ProxyBackend implements NetworkBackend {
  private static final int CONNECT_TIMEOUT_MILLIS = 200;

  private final AgentOptions options;
  private final EventLoop loop;
  private final Map<Endpoint, Socket> reservations = new ConcurrentHashMap<>();
  private final List<LinkProxy> proxies = new CopyOnWriteArrayList<>();
  private final LinkTable proxyTable = new LinkTable();

  public ProxyBackend(AgentOptions options, EventLoop loop) {
    this.options = options;
    this.loop = loop;
  }

  @Override
  public Endpoint reserveAddress(String node) throws IOException {
    int rangeSize = options.lastPort() - options.firstPort() + 1;
    int startIndex = ThreadLocalRandom.current().nextInt(rangeSize);
    for (int index = 0; index < rangeSize; index++) {
      Socket socket;
      try {
        socket =
            ReservedPorts.reservePort(
                new InetSocketAddress(
                    options.listenAddress().host(),
                    options.firstPort() + (startIndex + index) % rangeSize));
      } catch (BindException e) {
        continue;
      }
      Endpoint address = new Endpoint(options.advertisedHost(), socket.getLocalPort());
      reservations.put(address, socket);
      return address;
    }
    throw new IOException(
        "no port is free in the range " + options.firstPort() + "-" + options.lastPort());
  }

  @Override
  public void restoreAddress(Endpoint address) throws IOException {
    reservations.put(
        address,
        ReservedPorts.restorePort(
            new InetSocketAddress(options.listenAddress().host(), address.port())));
  }

  @Override
  public void startLinks(AttemptPlan plan) throws IOException {
    for (ProxyPlan proxy : plan.proxies()) {
      if (reservations.containsKey(proxy.address())) {
        proxies.add(
            LinkProxy.start(
                loop,
                options.listenAddress().host(),
                proxy,
                plan.getProcess(proxy.to()).resolvePort(proxy.port()),
                proxyTable,
                plan.settings().conditions().linkLatency()));
      }
    }
  }

  @Override
  public LinkControl getLinkControl() {
    return proxyTable;
  }

  /** Database servers reach their peers only through the proxies. */
  @Override
  public boolean needsRulesInProcess(ProcessPlan process) {
    return process.role() != Role.DATABASE;
  }

  @Override
  public String getBindHost(ProcessPlan process) {
    return options.listenAddress().host();
  }

  @Override
  public List<String> wrapCommand(ProcessPlan process, List<String> command) {
    return command;
  }

  @Override
  public Dialer createDialer(AttemptPlan plan) {
    return new Dialer(plan, "agent", new LinkTable());
  }

  @Override
  public boolean acceptsConnections(Endpoint address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void stopLinks() {
    proxies.forEach(LinkProxy::close);
  }

  @Override
  public void releaseAddresses() throws IOException {
    for (Socket socket : reservations.values()) {
      socket.close();
    }
  }
}
