package org.lossmeter.coordinator.placement;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;

/**
 * What one trial needs from its machines.
 *
 * @param processes in placement order: the most constrained first
 * @param mode {@link PlacementMode#AUTO} if the machines' sizes decide
 * @param avoidedAgents machines that the trial does without, if its failure domains allow that
 */
public record TrialDemand(
    List<ProcessDemand> processes,
    TrialTraffic traffic,
    PlacementMode mode,
    Set<Endpoint> avoidedAgents) {
  public TrialDemand(List<ProcessDemand> processes, TrialTraffic traffic, PlacementMode mode) {
    this(processes, traffic, mode, Set.of());
  }

  public TrialDemand withAvoidedAgents(Set<Endpoint> agents) {
    return new TrialDemand(processes, traffic, mode, Set.copyOf(agents));
  }

  TrialDemand withMode(PlacementMode newMode) {
    return new TrialDemand(processes, traffic, newMode, avoidedAgents);
  }

  /** Returns the groups of processes that must share a machine, in placement order. */
  List<List<ProcessDemand>> groupProcesses(int machineCount) {
    if (machineCount == 1) {
      // Placed one by one, the first processes would reserve network for peers that stay local.
      return List.of(processes);
    }
    if (mode != PlacementMode.COMPACT) {
      return List.copyOf(
          processes.stream()
              .collect(
                  Collectors.groupingBy(
                      ProcessDemand::node, LinkedHashMap::new, Collectors.toList()))
              .values());
    }
    Map<Integer, List<ProcessDemand>> groups = new TreeMap<>();
    for (ProcessDemand process : processes) {
      // The controller joins the database, so that the network delays no marker or probe.
      int groupIndex = process.role() == Role.LEDGER ? process.number() : 0;
      groups.computeIfAbsent(groupIndex, index -> new ArrayList<>()).add(process);
    }
    return List.copyOf(groups.values());
  }
}
