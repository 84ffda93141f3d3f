package org.lossmeter.coordinator.placement;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.Role;

/**
 * The machines of one attempt's processes.
 *
 * @param undersized whether the machines have fewer cores or less network than the trial is
 *     estimated to need
 */
public record Placement(
    Map<Endpoint, List<ProcessDemand>> processesByAgent, TrialTraffic traffic, boolean undersized) {
  /** Returns the agents that run a process whose role matches {@code roleFilter}. */
  public List<Endpoint> listAgents(Predicate<Role> roleFilter) {
    return processesByAgent.entrySet().stream()
        .filter(entry -> entry.getValue().stream().map(ProcessDemand::role).anyMatch(roleFilter))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the agents whose processes handle every write. */
  public List<Endpoint> listDataPathAgents() {
    return listAgents(role -> role == Role.DATABASE || role == Role.WORKER);
  }

  public boolean hasSeparateLedgerNodes() {
    return listAgents(role -> role == Role.LEDGER).size() >= traffic.ledgerCount();
  }

  /** Returns this placement with its controller on {@code agent}. */
  public Placement moveController(Endpoint agent) {
    return moveProcesses(process -> process.role() == Role.CONTROLLER, agent);
  }

  public ProcessDemand getProcess(String name) {
    return processesByAgent.values().stream()
        .flatMap(List::stream)
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the placement has no process " + name));
  }

  /** Returns this placement with the processes that match {@code filter} on {@code agent}. */
  public Placement moveProcesses(Predicate<ProcessDemand> filter, Endpoint agent) {
    Map<Endpoint, List<ProcessDemand>> moved = new LinkedHashMap<>();
    processesByAgent.forEach(
        (current, processes) -> {
          for (ProcessDemand process : processes) {
            moved
                .computeIfAbsent(
                    filter.test(process) ? agent : current, absent -> new ArrayList<>())
                .add(process);
          }
        });
    return new Placement(moved, traffic, undersized);
  }

  public Map<Endpoint, Resources> sumResourcesByAgent() {
    Map<Endpoint, Resources> totals = new LinkedHashMap<>();
    processesByAgent.forEach(
        (agent, processes) -> totals.put(agent, traffic.sumMachineResources(processes)));
    return totals;
  }

  public Resources sumResources() {
    return sumResourcesByAgent().values().stream().reduce(Resources.NONE, Resources::plus);
  }

  /** Returns {@code machines} with this placement's resources added to their reservations. */
  public List<MachineLoad> addReservations(List<MachineLoad> machines) {
    Map<Endpoint, Resources> totals = sumResourcesByAgent();
    return machines.stream()
        .map(
            machine ->
                machine.withReserved(
                    machine.reserved().plus(totals.getOrDefault(machine.agent(), Resources.NONE))))
        .toList();
  }
}
