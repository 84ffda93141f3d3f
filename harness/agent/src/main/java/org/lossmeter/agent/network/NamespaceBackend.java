package org.lossmeter.agent.network;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.ReservedPorts;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Commands;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Sites;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;
import org.lossmeter.storage.PowerSupply;

/**
 * Runs each node of the system under test in a network namespace, where the kernel applies link
 * rules. The harness's processes stay in the machine's network and apply the rules themselves.
 */
public final class NamespaceBackend implements NetworkBackend {
  private final NetworkBackend machineNetwork;
  private final Path directory;
  private final EventLoop loop;
  private final Map<String, String> hostsByNode = new HashMap<>();
  private final Map<String, String> hostsByProcess = new HashMap<>();
  private final Map<Endpoint, Socket> reservations = new ConcurrentHashMap<>();
  private final Gateway gateway = new Gateway();
  private volatile @Nullable RoutedNetwork network;
  private volatile @Nullable Path powerDirectory;
  private volatile LinkControl linkControl;

  /** {@code directory} receives Unix sockets, and must be closed to other users. */
  public NamespaceBackend(
      Topology topology, NetworkBackend machineNetwork, Path directory, EventLoopGroup group) {
    this.machineNetwork = machineNetwork;
    this.linkControl = machineNetwork.getLinkControl();
    this.directory = directory;
    this.loop = group.next();
    for (ProcessSpec process : topology.processes()) {
      String host =
          hostsByNode.getOrDefault(
              process.node(), RoutedNetwork.HOST_PREFIX + (hostsByNode.size() + 1));
      hostsByNode.put(process.node(), host);
      hostsByProcess.put(process.name(), host);
    }
  }

  /** Throws a {@link UsageException} if {@code settings} need namespaces that fail here. */
  public static void checkMachine(TrialSettings settings) {
    if (!settings.conditions().usesNamespaces()) {
      return;
    }
    try {
      RoutedNetwork probe = new RoutedNetwork(Path.of("/"));
      try {
        probe.connectNodes(List.of(new Endpoint(RoutedNetwork.HOST_PREFIX + 1, 1)));
        PacketFilter.installFilter(probe, Map.of());
        if (Interception.isNeeded(settings)) {
          checkInterception(probe);
        }
        Commands.runCommand(probe.getRouter().wrapCommand(List.of("true")), Map.of());
      } finally {
        probe.releaseNamespaces();
      }
    } catch (IOException e) {
      throw new UsageException(
          "conditions.network: namespace needs iproute2, nftables, util-linux 2.38 and the right to create namespaces; without them, set conditions.network: proxy ("
              + e.getMessage()
              + ")",
          e);
    }
  }

  private static void checkInterception(RoutedNetwork probe) {
    try {
      Interception.divertConnections(probe);
    } catch (IOException e) {
      throw new UsageException(
          "delays and bandwidth limits with conditions.network: namespace need the kernel modules nft_tproxy, nft_socket, nft_fib_ipv4 and nft_dup_ipv4 ("
              + e.getMessage()
              + ")",
          e);
    }
  }

  @Override
  public Endpoint reserveAddress(String node) throws IOException {
    String host = hostsByNode.get(node);
    if (host == null) {
      return machineNetwork.reserveAddress(node);
    }
    Socket socket = ReservedPorts.reservePort(new InetSocketAddress(host, 0));
    Endpoint address = new Endpoint(host, socket.getLocalPort());
    reservations.put(address, socket);
    return address;
  }

  @Override
  public void restoreAddress(Endpoint address) throws IOException {
    if (hostsByNode.containsValue(address.host())) {
      reservations.put(
          address,
          ReservedPorts.restorePort(new InetSocketAddress(address.host(), address.port())));
    } else {
      machineNetwork.restoreAddress(address);
    }
  }

  /** Creates no namespace on a machine that runs only harness processes. */
  @Override
  public void startLinks(AttemptPlan plan) throws IOException {
    if (!reservations.isEmpty()) {
      RoutedNetwork created = new RoutedNetwork(Files.createDirectories(directory));
      network = created;
      created.connectNodes(reservations.keySet());
      PacketFilter filter = PacketFilter.installFilter(created, hostsByProcess);
      if (Interception.isNeeded(plan.settings())) {
        Interception.divertConnections(created);
      }
      LinkControl relay =
          gateway.startRelays(
              created,
              new Gateway.Configuration(
                  List.copyOf(reservations.keySet()),
                  computeLatencies(plan.settings()),
                  Objects.requireNonNull(powerDirectory).toAbsolutePath().toString(),
                  plan.getProcesses(Role.DATABASE).stream()
                      .collect(Collectors.toMap(this::getBindHost, ProcessPlan::number))),
              loop);
      linkControl = new NamespaceLinks(filter, relay, hostsByProcess, hostsByNode);
      // The first change loads classes, for which a power cut has no time.
      List<String> processes = List.copyOf(hostsByProcess.keySet());
      dropPackets(processes).ifPresent(CompletableFuture::join);
      resumeTraffic(processes);
      linkControl.discardFrom(processes.get(0)).join();
    }
  }

  /** A router stands for its clients, whose links have no {@code conditions.link_latency}. */
  private Map<String, Map<String, Duration>> computeLatencies(TrialSettings settings) {
    ProcessGraph graph = settings.createProcessGraph();
    Sites sites = new Sites(settings);
    Map<String, Map<String, Duration>> latencies = new HashMap<>();
    hostsByProcess.forEach(
        (client, clientHost) ->
            hostsByProcess.forEach(
                (server, serverHost) -> {
                  Duration latency =
                      sites
                          .getLatency(client, server)
                          .plus(
                              graph.hasKind(client, ProcessKind.ROUTER)
                                  ? Duration.ZERO
                                  : settings.conditions().linkLatency());
                  if (!latency.isZero()) {
                    latencies
                        .computeIfAbsent(clientHost, host -> new HashMap<>())
                        .put(serverHost, latency);
                  }
                }));
    return latencies;
  }

  @Override
  public LinkControl getLinkControl() {
    return linkControl;
  }

  /** The relay runs in another process, which reads the {@link PowerSupply} itself. */
  @Override
  public void setPowerCheck(Predicate<String> hasPower, Path supplyDirectory) {
    powerDirectory = supplyDirectory;
  }

  @Override
  public Optional<CompletableFuture<Void>> dropPackets(List<String> senders) {
    return linkControl instanceof NamespaceLinks links && !senders.isEmpty()
        ? Optional.of(
            CompletableFuture.runAsync(
                () -> links.getFilter().setSendersDropped(senders, true), BlockingTasks.EXECUTOR))
        : Optional.empty();
  }

  @Override
  public void resumeTraffic(List<String> senders) {
    if (linkControl instanceof NamespaceLinks links) {
      links.resumeTraffic(senders);
    }
  }

  @Override
  public boolean needsRulesInProcess(ProcessPlan process) {
    return !hostsByProcess.containsKey(process.name());
  }

  @Override
  public String getBindHost(ProcessPlan process) {
    return hostsByProcess.getOrDefault(process.name(), machineNetwork.getBindHost(process));
  }

  @Override
  public List<String> wrapCommand(ProcessPlan process, List<String> command) {
    String host = hostsByProcess.get(process.name());
    return host == null ? command : Uncheck.get(() -> getNode(host).wrapCommand(command));
  }

  @Override
  public Dialer createDialer(AttemptPlan plan) {
    return machineNetwork.createDialer(plan);
  }

  @Override
  public boolean hasGatewayFailed(ProcessPlan process) {
    return hostsByProcess.containsKey(process.name()) && gateway.hasFailed();
  }

  /** Looks for the listener, because the gateway accepts every connection. */
  @Override
  public boolean acceptsConnections(Endpoint address) {
    if (!reservations.containsKey(address)) {
      return machineNetwork.acceptsConnections(address);
    }
    try {
      return TcpSocket.listSockets(getNode(address.host())).stream()
          .anyMatch(socket -> socket.isListening() && socket.local().port() == address.port());
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void stopLinks() {
    gateway.stopRelays();
  }

  @Override
  public void releaseAddresses() throws IOException {
    Optional.ofNullable(network).ifPresent(RoutedNetwork::releaseNamespaces);
    for (Socket socket : reservations.values()) {
      socket.close();
    }
    machineNetwork.releaseAddresses();
  }

  private Namespace getNode(String host) {
    return Objects.requireNonNull(network).getNode(host);
  }
}
