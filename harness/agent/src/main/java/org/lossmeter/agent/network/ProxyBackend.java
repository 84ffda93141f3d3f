package org.lossmeter.agent.network;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkProxy;
import org.lossmeter.network.LinkTable;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ProxyPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Sites;

/**
 * Runs every process in the machine's own network. Link rules act in a user-space proxy for each
 * link of the topology, and inside lossmeter's own processes.
 */
public final class ProxyBackend implements NetworkBackend {
  private static final int CONNECT_TIMEOUT_MILLIS = 200;

  private final AgentOptions options;
  private final EventLoop loop;
  private final PortReservations reservations;
  private final List<LinkProxy> proxies = new CopyOnWriteArrayList<>();
  private final LinkTable proxyTable = new LinkTable();

  /** Treats the connections of remote workers as a local worker treats its own. */
  private final LinkTable clientTable = new LinkTable();

  public ProxyBackend(AgentOptions options, EventLoop loop) {
    this.options = options;
    this.loop = loop;
    this.reservations = new PortReservations(options);
  }

  @Override
  public Endpoint reserveAddress(String node) throws IOException {
    return reservations.reserveAddress();
  }

  @Override
  public void restoreAddress(Endpoint address) throws IOException {
    reservations.restoreAddress(address);
  }

  @Override
  public void startLinks(AttemptPlan plan) throws IOException {
    Sites sites = new Sites(plan.settings());
    for (ProxyPlan proxy : plan.proxies()) {
      if (reservations.containsAddress(proxy.address())) {
        proxies.add(startProxy(plan, proxy, sites));
      }
    }
  }

  private LinkProxy startProxy(AttemptPlan plan, ProxyPlan proxy, Sites sites) throws IOException {
    String host = options.listenAddress().host();
    Endpoint server = plan.getProcess(proxy.to()).resolvePort(proxy.port());
    if (proxy.from().equals(ProxyPlan.REMOTE_CLIENTS)) {
      MachineRequirements.checkOpenFileLimit(plan.settings(), /* relaysClients= */ true);
      return LinkProxy.start(loop, host, proxy, server, clientTable, Duration.ZERO);
    }
    Duration latency =
        plan.settings()
            .conditions()
            .linkLatency()
            .plus(sites.getLatency(proxy.resolveDialer(), proxy.to()));
    if (proxy.isIngress()) {
      return LinkProxy.start(loop, host, proxy, server, proxyTable, latency, Direction.INBOUND);
    }
    Endpoint end = plan.resolveLinkEnd(proxy.from(), proxy.to(), proxy.port());
    Direction direction = end.equals(server) ? Direction.BOTH : Direction.OUTBOUND;
    return LinkProxy.start(loop, host, proxy, end, proxyTable, latency, direction);
  }

  @Override
  public LinkControl getLinkControl() {
    return proxyTable;
  }

  @Override
  public void setPowerCheck(Predicate<String> hasPower, Path supplyDirectory) {
    proxyTable.setPowerCheck(hasPower);
    clientTable.setReceiverPowerCheck(hasPower);
  }

  @Override
  public Optional<CompletableFuture<Void>> dropPackets(List<String> senders) {
    return Optional.empty();
  }

  @Override
  public void resumeTraffic(List<String> senders) {
    proxyTable.refreshLinks();
    clientTable.refreshLinks();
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
    reservations.releaseAddresses();
  }
}
