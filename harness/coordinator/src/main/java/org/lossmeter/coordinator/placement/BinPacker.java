package org.lossmeter.coordinator.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.lossmeter.common.Endpoint;

/**
 * Assigns one trial's groups of processes to machines, greedily and in order.
 *
 * <p>Among the machines with the lowest failure-domain penalty, a group takes the fullest one that
 * stays within the target utilization, and otherwise the emptiest. A light campaign thus spreads
 * out, and a heavy one leaves whole machines free for its largest processes.
 */
final class BinPacker {
  private record Candidate(
      Endpoint agent, Assignment assignment, long penalty, double utilization) {}

  private final List<MachineLoad> machines;
  private final boolean undersized;
  private final Comparator<Candidate> preference;

  /** With {@code undersized}, the trial may exceed the cores and the network of idle machines. */
  BinPacker(List<MachineLoad> machines, double targetUtilization, boolean undersized) {
    this.machines = machines;
    this.undersized = undersized;
    this.preference =
        Comparator.comparingLong(Candidate::penalty)
            .thenComparingDouble(
                candidate ->
                    candidate.utilization <= targetUtilization
                        ? -candidate.utilization
                        : candidate.utilization);
  }

  Optional<Placement> packTrial(TrialDemand trial) {
    PlacementBuilder placement = new PlacementBuilder(trial.traffic());
    for (List<ProcessDemand> group : trial.groupProcesses(machines.size())) {
      Candidate best = null;
      for (MachineLoad machine : machines) {
        Assignment current = placement.getAssignment(machine.agent());
        Assignment extended = current.addGroup(group, trial.traffic());
        MachineLoad loaded = machine.withReserved(machine.reserved().plus(extended.resources()));
        Candidate candidate =
            new Candidate(
                machine.agent(),
                extended,
                current.computePenalty(group),
                loaded.computeUtilization());
        boolean fits =
            (undersized && machine.isIdle())
                ? loaded.hasEnoughMemoryAndDisk()
                : loaded.isWithinLimits(machine.isIdle());
        if (fits && (best == null || preference.compare(candidate, best) < 0)) {
          best = candidate;
        }
      }
      if (best == null) {
        return Optional.empty();
      }
      placement.setAssignment(best.agent, best.assignment);
    }
    return Optional.of(placement.buildPlacement(undersized));
  }
}
