package org.lossmeter.coordinator.attempt;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.ProcessDemand;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ProxyPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.Link;
import org.lossmeter.settings.topology.ProcessSpec;

/** Converts between placements and the plans that agents execute. */
public final class AttemptPlans {
  private static final SecureRandom RANDOM = new SecureRandom();

  private AttemptPlans() {}

  /** Returns 16 random hexadecimal digits. */
  public static String generateId() {
    return HexFormat.of().toHexDigits(RANDOM.nextLong());
  }

  /** Describes a new attempt, under a new ID. */
  public static AttemptInfo createInfo(
      TrialSettings settings, Map<String, String> labels, Placement placement) {
    Map<String, String> agentsByProcess = new TreeMap<>();
    placement
        .processesByAgent()
        .forEach(
            (agent, processes) ->
                processes.forEach(
                    process -> agentsByProcess.put(process.getName(), agent.toString())));
    return new AttemptInfo(generateId(), labels, settings, agentsByProcess);
  }

  /** Returns the resources that a running attempt occupies. */
  public static Placement recoverPlacement(AttemptPlan plan) {
    Map<Endpoint, List<ProcessDemand>> processesByAgent = new LinkedHashMap<>();
    TrialDemand demand = ResourceModel.estimateDemand(plan.settings());
    for (ProcessDemand process : demand.processes()) {
      processesByAgent
          .computeIfAbsent(plan.getProcess(process.getName()).agent(), agent -> new ArrayList<>())
          .add(process);
    }
    return new Placement(processesByAgent, demand.traffic(), /* undersized= */ false);
  }

  /** Returns the node of each port that the processes on {@code agent} and their links need. */
  static List<String> listPortNodes(TrialSettings settings, Placement placement, Endpoint agent) {
    List<ProcessDemand> demands = placement.processesByAgent().getOrDefault(agent, List.of());
    Map<String, ProcessSpec> specs = settings.indexProcesses();
    return Stream.concat(
            listSpecs(settings, demands).stream()
                .flatMap(
                    process ->
                        Collections.nCopies(
                            1 + process.ports().size() + process.links().size(), process.node())
                            .stream()),
            listIngresses(settings, demands).stream()
                .map(ingress -> Objects.requireNonNull(specs.get(ingress.link().target())).node()))
        .toList();
  }

  private static List<IngressProxies.Ingress> listIngresses(
      TrialSettings settings, List<ProcessDemand> demands) {
    return IngressProxies.listProxies(
        settings, demands.stream().map(ProcessDemand::getName).collect(Collectors.toSet()));
  }

  static AttemptPlan createPlan(
      AttemptInfo info, Placement placement, Map<Endpoint, List<Endpoint>> addressesByAgent) {
    List<ProcessPlan> processes = new ArrayList<>();
    List<ProxyPlan> proxies = new ArrayList<>();
    placement
        .processesByAgent()
        .forEach(
            (agent, demands) -> {
              Iterator<Endpoint> addresses =
                  Objects.requireNonNull(addressesByAgent.get(agent)).iterator();
              for (ProcessSpec process : listSpecs(info.settings(), demands)) {
                processes.add(ProcessPlan.of(process, agent, addresses::next));
                for (Link link : process.links()) {
                  proxies.add(
                      new ProxyPlan(process.name(), link.target(), link.port(), addresses.next()));
                }
              }
              for (IngressProxies.Ingress ingress : listIngresses(info.settings(), demands)) {
                Link link = ingress.link();
                proxies.add(
                    new ProxyPlan(ingress.from(), link.target(), link.port(), addresses.next()));
              }
            });
    processes.sort(Comparator.comparing(ProcessPlan::role).thenComparingInt(ProcessPlan::number));
    String token = generateId() + generateId();
    return new AttemptPlan(
        info.attemptId(), token, info.labels(), info.settings(), processes, proxies, 0);
  }

  static Endpoint getControllerAgent(AttemptPlan plan) {
    return plan.getProcesses(Role.CONTROLLER).get(0).agent();
  }

  /** No process dials the controller, so it keeps its port number without a new reservation. */
  static AttemptPlan moveController(AttemptPlan plan, Endpoint agent) {
    List<ProcessPlan> processes = new ArrayList<>(plan.processes());
    processes.replaceAll(
        process ->
            process.role() != Role.CONTROLLER
                ? process
                : new ProcessPlan(
                    process.name(),
                    process.role(),
                    process.number(),
                    agent,
                    new Endpoint(agent.host(), process.address().port())));
    List<Endpoint> formerAgents = new ArrayList<>(plan.formerControllerAgents());
    formerAgents.add(getControllerAgent(plan));
    return plan.withProcesses(processes)
        .withControllerGeneration(plan.controllerGeneration() + 1)
        .withFormerControllerAgents(formerAgents);
  }

  private static List<ProcessSpec> listSpecs(TrialSettings settings, List<ProcessDemand> demands) {
    Map<String, ProcessSpec> specs = settings.indexProcesses();
    return demands.stream()
        .map(demand -> Objects.requireNonNull(specs.get(demand.getName())))
        .toList();
  }
}
