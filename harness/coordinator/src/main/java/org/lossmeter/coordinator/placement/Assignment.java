package org.lossmeter.coordinator.placement;

import java.util.ArrayList;
import java.util.List;

/**
 * The processes that one trial has on one machine so far.
 *
 * @param resources what {@code processes} need there together
 */
record Assignment(List<ProcessDemand> processes, Resources resources) {
  static final Assignment EMPTY = new Assignment(List.of(), Resources.NONE);

  Assignment addGroup(List<ProcessDemand> group, TrialTraffic traffic) {
    List<ProcessDemand> extended = new ArrayList<>(processes);
    for (ProcessDemand process : group) {
      extended.add(process.discountReplica(extended));
    }
    return new Assignment(extended, traffic.sumMachineResources(extended));
  }

  /** Returns the failure-domain penalty that {@code group} would add here. */
  long computePenalty(List<ProcessDemand> group) {
    long penalty = 0;
    for (ProcessDemand process : group) {
      penalty += FailureDomains.computePenalty(process.role(), processes);
    }
    return penalty;
  }
}
