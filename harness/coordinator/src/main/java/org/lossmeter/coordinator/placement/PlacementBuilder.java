package org.lossmeter.coordinator.placement;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.Role;

/** Collects one trial's assignments. Not thread-safe. */
final class PlacementBuilder {
  private final TrialDemand trial;
  private final Map<Endpoint, Assignment> assignments = new LinkedHashMap<>();

  PlacementBuilder(TrialDemand trial) {
    this.trial = trial;
  }

  /** One avoided machine may run a ledger node, because no write waits for a ledger minority. */
  boolean mayAssign(Endpoint agent, List<ProcessDemand> group) {
    return !trial.avoidedAgents().contains(agent)
        || (group.stream().allMatch(process -> process.role() == Role.LEDGER)
            && Collections.disjoint(trial.avoidedAgents(), assignments.keySet()));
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
    return new Placement(processesByAgent, trial.traffic(), undersized);
  }
}
