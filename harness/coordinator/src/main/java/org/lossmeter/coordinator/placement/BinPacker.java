package org.lossmeter.coordinator.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;

/**
 * Assigns one trial's groups of processes to machines, greedily and in order.
 *
 * <p>Among the machines with the lowest failure-domain penalty and then the fewest backoffs, a
 * group takes the fullest one that stays within the target utilization, and otherwise the emptiest.
 * A light campaign thus spreads out, and a heavy one leaves whole machines free for its largest
 * processes.
 *
 * <p>A compact trial instead takes the emptiest machine, and its ledger nodes gather on machines
 * without workers and database nodes. Losing such a machine then costs no round. Many attempts
 * depend on it, so it is filled only halfway while others are emptier.
 */
final class BinPacker {
  private record Candidate(
      MachineLoad machine, Assignment assignment, long penalty, double utilization) {}

  private final List<MachineLoad> machines;
  private final boolean undersized;
  private final double targetUtilization;

  /** With {@code undersized}, the trial may exceed the cores and the network of idle machines. */
  BinPacker(List<MachineLoad> machines, double targetUtilization, boolean undersized) {
    this.machines = machines;
    this.undersized = undersized;
    this.targetUtilization = targetUtilization;
  }

  Optional<Placement> packTrial(TrialDemand trial) {
    PlacementBuilder placement = new PlacementBuilder(trial);
    for (List<ProcessDemand> group : trial.groupProcesses(machines.size())) {
      Comparator<Candidate> preference =
          Comparator.comparingLong(Candidate::penalty)
              .thenComparingInt(candidate -> candidate.machine.backoffCount())
              .thenComparingDouble(
                  candidate ->
                      shouldFill(candidate, trial, group)
                          ? -candidate.utilization
                          : candidate.utilization);
      Assignment alone = Assignment.EMPTY.addGroup(group, trial.traffic());
      Candidate best = null;
      for (MachineLoad machine : machines) {
        if (!placement.mayAssign(machine.agent(), group)) {
          continue;
        }
        Assignment current = placement.getAssignment(machine.agent());
        Assignment extended =
            current.processes().isEmpty() ? alone : current.addGroup(group, trial.traffic());
        MachineLoad loaded = machine.withReserved(machine.reserved().plus(extended.resources()));
        Candidate candidate =
            new Candidate(
                machine, extended, current.computePenalty(group), loaded.computeUtilization());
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
      placement.setAssignment(best.machine.agent(), best.assignment);
    }
    return Optional.of(placement.buildPlacement(undersized));
  }

  /** Returns whether {@code group} prefers {@code candidate} to every emptier machine. */
  private boolean shouldFill(Candidate candidate, TrialDemand trial, List<ProcessDemand> group) {
    return trial.mode() == PlacementMode.COMPACT
        ? group.get(0).role() == Role.LEDGER
            && candidate.machine.reserved().dataPathProcessCount() == 0
            && candidate.utilization <= MachineLoad.CAUTIOUS_LIMIT
        : candidate.utilization <= targetUtilization;
  }
}
