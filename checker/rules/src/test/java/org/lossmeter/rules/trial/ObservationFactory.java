package org.lossmeter.rules.trial;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/** Creates observations whose action properties and topology follow from the usual names. */
public final class ObservationFactory {
  private static final List<String> HARNESS_PROCESSES = List.of("controller", "ledger-1");

  private ObservationFactory() {}

  public static StepObservation createStep(
      String name,
      String action,
      List<String> targets,
      List<String> peers,
      long startMillis,
      Long endMillis,
      StepObservation.Status status,
      String detail,
      List<StepEffect> effects) {
    return new StepObservation(
        name,
        action,
        targets,
        peers,
        startMillis,
        endMillis,
        status,
        detail,
        effects,
        describeAction(action));
  }

  /** The topology has the nodes of {@code roles}, and {@link #HARNESS_PROCESSES}. */
  public static Observations createObservations(
      List<RoleObservation> roles,
      List<RoundObservation> rounds,
      List<StepObservation> harnessSteps,
      List<UnplannedFault> unplannedFaults,
      List<ServerObservation> servers,
      List<ServerObservation> finalServers,
      boolean rateMeasured,
      LoadObservation totalLoad,
      String earlyEnd) {
    ProcessGraph topology =
        describeTopology(
            Stream.concat(roles.stream().map(RoleObservation::node), HARNESS_PROCESSES.stream())
                .toList());
    return new Observations(
        roles,
        rounds,
        harnessSteps,
        unplannedFaults,
        servers,
        finalServers,
        rateMeasured,
        totalLoad,
        earlyEnd,
        topology,
        false,
        null);
  }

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
}
