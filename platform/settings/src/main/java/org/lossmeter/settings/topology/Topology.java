package org.lossmeter.settings.topology;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.settings.Role;

/**
 * The processes of the system under test. Database servers have {@link Role#DATABASE}. Every other
 * process, such as a monitor, a consensus store or a router, has {@link Role#FAILOVER_MANAGER}.
 *
 * @param clientEndpoints the processes to whose main ports the workers connect
 * @param discoversPeers whether processes learn addresses from each other, and so bypass link
 *     proxies
 */
public record Topology(
    List<ProcessSpec> processes, List<String> clientEndpoints, boolean discoversPeers) {
  /** A name is also a directory name, and must differ from the harness's names. */
  private static final Pattern NAME =
      Pattern.compile("(?!agent|controller|hooks|ledger|worker)[a-z][a-z0-9-]{0,63}");

  /** Throws an {@link IllegalArgumentException} for an invalid name, role or reference. */
  public Topology {
    Set<Link> ports = new HashSet<>();
    List<Link> references = new ArrayList<>(clientEndpoints.stream().map(Link::new).toList());
    for (ProcessSpec process : processes) {
      if (!hasValidName(process) || !ports.add(new Link(process.name()))) {
        throw new IllegalArgumentException(
            "the process name \"%s\" is repeated, or invalid for role %s"
                .formatted(process.name(), process.role().getLabel()));
      }
      process.ports().forEach(port -> ports.add(new Link(process.name(), port)));
      process.startsAfter().forEach(name -> references.add(new Link(name)));
      references.addAll(process.links());
    }
    references.removeAll(ports);
    if (!references.isEmpty()) {
      throw new IllegalArgumentException("the topology refers to undefined ports: " + references);
    }
  }

  public Topology(List<ProcessSpec> processes, List<String> clientEndpoints) {
    this(processes, clientEndpoints, /* discoversPeers= */ false);
  }

  /** Returns {@code nodeCount} database servers that connect to each other and serve clients. */
  public static Topology ofServers(int nodeCount) {
    List<String> names =
        IntStream.rangeClosed(1, nodeCount).mapToObj(Role.DATABASE::formatName).toList();
    return new Topology(
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(number -> linkProcess(ProcessSpec.of(Role.DATABASE, number), names))
            .toList(),
        names);
  }

  public Topology addProcess(ProcessSpec process) {
    return new Topology(
        Stream.concat(processes.stream(), Stream.of(process)).toList(),
        clientEndpoints,
        discoversPeers);
  }

  /** Makes {@code conditions.network} default to {@code namespace}. */
  public Topology withPeerDiscovery() {
    return new Topology(processes, clientEndpoints, /* discoversPeers= */ true);
  }

  /**
   * Adds the process {@code router-N} for each worker N, as that worker's only endpoint. A
   * partition can then separate the routers as it separates the workers.
   */
  public Topology addRouters(int workerCount) {
    int managerCount = listNames(Role.FAILOVER_MANAGER).size();
    List<ProcessSpec> extended = new ArrayList<>(processes);
    List<String> routers = new ArrayList<>();
    for (int number = 1; number <= workerCount; number++) {
      String router = formatRouter(Role.WORKER.formatName(number));
      routers.add(router);
      extended.add(ProcessSpec.of(Role.FAILOVER_MANAGER, managerCount + number, router));
    }
    return new Topology(List.copyOf(extended), List.copyOf(routers), discoversPeers);
  }

  /** Returns the processes to which {@code worker} connects. */
  public List<String> listEndpoints(String worker) {
    return findOwnRouter(worker).map(List::of).orElse(clientEndpoints);
  }

  /** Returns the router that {@link #addRouters} added for {@code worker}. */
  public Optional<String> findOwnRouter(String worker) {
    return Optional.of(formatRouter(worker)).filter(clientEndpoints::contains);
  }

  /** Adds the process {@code failover-manager}, which connects to every database server. */
  public Topology addSingleManager() {
    return addProcess(
        linkProcess(ProcessSpec.of(Role.FAILOVER_MANAGER, 1), listNames(Role.DATABASE)));
  }

  public List<String> listNames(Role role) {
    return processes.stream()
        .filter(process -> process.role() == role)
        .map(ProcessSpec::name)
        .toList();
  }

  /** Returns the facts that a recording holds of this topology and of the {@code harness}. */
  public ProcessGraph createGraph(List<ProcessSpec> harness) {
    Map<String, ProcessKind> kinds = new HashMap<>();
    Map<String, List<String>> links = new HashMap<>();
    for (ProcessSpec process : Stream.concat(harness.stream(), processes.stream()).toList()) {
      kinds.put(process.name(), resolveKind(process));
      links.put(
          process.name(),
          streamServers(process)
              .filter(server -> !server.equals(process.name()))
              .distinct()
              .toList());
    }
    return new ProcessGraph(kinds, links);
  }

  private ProcessKind resolveKind(ProcessSpec process) {
    return process.role() != Role.DATABASE && clientEndpoints.contains(process.name())
        ? ProcessKind.ROUTER
        : process.kind();
  }

  /** A process that discovers its peers declares no links to them, so its kind implies those. */
  private Stream<String> streamServers(ProcessSpec process) {
    if (process.role() == Role.WORKER) {
      return listEndpoints(process.name()).stream();
    }
    Set<ProcessKind> discovered =
        switch (resolveKind(process)) {
          case DATABASE, STORE_MEMBER -> Set.of(ProcessKind.STORE_MEMBER);
          case MONITOR -> Set.of(ProcessKind.DATABASE, ProcessKind.MONITOR);
          case ROUTER -> Set.of(ProcessKind.DATABASE);
          case CONTROLLER, LEDGER, WORKER -> Set.of();
        };
    return Stream.concat(
        process.links().stream().map(Link::target),
        processes.stream()
            .filter(
                server ->
                    (discoversPeers || process.links().isEmpty())
                        && discovered.contains(resolveKind(server)))
            .map(ProcessSpec::name));
  }

  private static String formatRouter(String worker) {
    return worker.replace(Role.WORKER.getLabel(), "router");
  }

  private static ProcessSpec linkProcess(ProcessSpec process, List<String> targets) {
    return process.withLinks(
        targets.stream().filter(target -> !target.equals(process.name())).map(Link::new).toList());
  }

  private static boolean hasValidName(ProcessSpec process) {
    return process.role() == Role.DATABASE
        ? process.name().equals(Role.DATABASE.formatName(process.number()))
        : process.role() == Role.FAILOVER_MANAGER && NAME.matcher(process.name()).matches();
  }
}
