package org.lossmeter.coordinator.placement;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Endpoint;

/** Collects one trial's assignments. Not thread-safe. */
final class PlacementBuilder {
  private final TrialTraffic traffic;
  private final Map<Endpoint, Assignment> assignments = new LinkedHashMap<>();

  PlacementBuilder(TrialTraffic traffic) {
    this.traffic = traffic;
  }

  Assignment getAssignment(Endpoint agent) {
    return assignments.getOrDefault(agent, Assignment.EMPTY);
  }

  void setAssignment(Endpoint agent, Assignment assignment) {
    assignments.put(agent, assignment);
  }

  Placement buildPlacement(boolean undersized) {
    Map<Endpoint, List<ProcessDemand>> processesByAgent = new LinkedHashMap<>();
    assignments.forEach((agent, assignment) -> processesByAgent.put(agent, assignment.processes()));
    return new Placement(processesByAgent, traffic, undersized);
  }
}
