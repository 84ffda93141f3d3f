package org.lossmeter.recording.observation;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;

/** Migrates format 2, which implies a topology and action properties by a closed set of names. */
public final class Format2Facts {
  private Format2Facts() {}

  /** Throws an {@link IllegalArgumentException} if format 2 has no such {@code action}. */
  static ActionProperties describeAction(String action) {
    return switch (action) {
      case "wait", "heal" -> new ActionProperties(Impact.NONE, Evidence.NONE);
      case "snapshot" -> new ActionProperties(Impact.NONE, Evidence.PROCESSES);
      case "signal", "power-cut" -> new ActionProperties(Impact.EXIT, Evidence.PROCESSES);
      case "restart" -> new ActionProperties(Impact.RESUMPTION, Evidence.PROCESSES);
      case "wipe", "promote", "repoint", "purge-relay-log", "change-setting" ->
          new ActionProperties(Impact.DISRUPTION, Evidence.PROCESSES);
      case "link-stall" -> new ActionProperties(Impact.LINK_OUTAGE, Evidence.HELD_BYTES);
      case "link-reset" -> new ActionProperties(Impact.LINK_OUTAGE, Evidence.RESET_CONNECTIONS);
      case "link-delay", "link-limit" -> new ActionProperties(Impact.SLOWDOWN, Evidence.HELD_BYTES);
      case "disk-stall", "disk-full" ->
          new ActionProperties(Impact.DISRUPTION, Evidence.DISK_OPERATIONS);
      case "disk-delay" -> new ActionProperties(Impact.SLOWDOWN, Evidence.DISK_OPERATIONS);
      case "apply-stall" -> new ActionProperties(Impact.SLOWDOWN, Evidence.BACKLOG);
      case "load-burst" -> new ActionProperties(Impact.SLOWDOWN, Evidence.EXTRA_WRITES);
      case "switchover" -> new ActionProperties(Impact.DISRUPTION, Evidence.PROMOTIONS);
      case "external" -> new ActionProperties(Impact.UNKNOWN, Evidence.STATE_CHANGES, true);
      default -> throw new IllegalArgumentException("action " + action + " has no properties");
    };
  }

  /** Returns the topology of {@code processes}, without those whose name implies no kind. */
  public static ProcessGraph describeTopology(Collection<String> processes) {
    Map<String, ProcessKind> kindsByPrefix =
        Map.of(
            "controller", ProcessKind.CONTROLLER,
            "ledger", ProcessKind.LEDGER,
            "worker", ProcessKind.WORKER,
            "database", ProcessKind.DATABASE,
            "router", ProcessKind.ROUTER,
            "failover-manager", ProcessKind.MONITOR,
            "etcd", ProcessKind.STORE_MEMBER);
    Map<String, ProcessKind> kinds = new TreeMap<>();
    processes.forEach(
        process ->
            kinds.computeIfAbsent(
                process, name -> kindsByPrefix.get(name.replaceFirst("-\\d+$", ""))));
    ProcessGraph unlinked = new ProcessGraph(kinds, Map.of());
    Map<String, List<String>> links = new TreeMap<>();
    kinds.forEach((process, kind) -> links.put(process, listServers(unlinked, process, kind)));
    return new ProcessGraph(kinds, links);
  }

  private static List<String> listServers(ProcessGraph graph, String process, ProcessKind kind) {
    List<String> nodes = graph.listProcesses(ProcessKind.DATABASE);
    String router = process.replace("worker", "router");
    return switch (kind) {
      case WORKER -> graph.hasKind(router, ProcessKind.ROUTER) ? List.of(router) : nodes;
      case ROUTER, MONITOR -> nodes;
      case DATABASE ->
          Stream.concat(nodes.stream(), graph.listProcesses(ProcessKind.STORE_MEMBER).stream())
              .toList();
      case CONTROLLER, LEDGER, STORE_MEMBER -> List.of();
    };
  }

  /** Returns the failure that the text {@code earlyEnd} describes. Its time is unknown. */
  public static Optional<RoundsFailure> findRoundsFailure(String earlyEnd) {
    return Map.of(
            "the read of round (?!.*the workers .* are not ready).*", RoundsFailure.Kind.READ,
            "the restore after round .*", RoundsFailure.Kind.RESTORE,
            "the cluster was degraded .* did not replicate .*", RoundsFailure.Kind.REPLICATION)
        .entrySet()
        .stream()
        .filter(entry -> earlyEnd.matches("(?s)" + entry.getKey()))
        .map(entry -> new RoundsFailure(entry.getValue(), 0, Long.MAX_VALUE))
        .findFirst();
  }
}
