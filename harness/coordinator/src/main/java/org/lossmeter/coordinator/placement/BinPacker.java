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
 * <p>A compact trial instead takes the emptiest machine, and a {@link LedgerPolicy} ranks the
 * machines for its ledger nodes.
 */
final class BinPacker {
  private record Candidate(MachineLoad machine, Assignment assignment, long penalty, double rank) {}

  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparingLong(Candidate::penalty)
          .thenComparingInt(candidate -> candidate.machine.backoffCount())
          .thenComparingDouble(Candidate::rank);

  private final List<MachineLoad> machines;
  private final boolean undersized;
  private final double targetUtilization;
  private final LedgerPolicy ledgerPolicy;

  /** With {@code undersized}, the trial may exceed the cores and the network of idle machines. */
  BinPacker(
      List<MachineLoad> machines,
      double targetUtilization,
      boolean undersized,
      LedgerPolicy ledgerPolicy) {
    this.machines = machines;
    this.undersized = undersized;
    this.targetUtilization = targetUtilization;
    this.ledgerPolicy = ledgerPolicy;
  }

  Optional<Placement> packTrial(TrialDemand trial) {
    PlacementBuilder placement = new PlacementBuilder(trial);
    List<List<ProcessDemand>> groups = trial.groupProcesses(machines.size());
    Resources dataPath = Assignment.EMPTY.addGroup(groups.get(0), trial.traffic()).resources();
    for (List<ProcessDemand> group : groups) {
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
        boolean fits =
            (undersized && machine.isIdle())
                ? loaded.hasEnoughMemoryAndDisk()
                : loaded.isWithinLimits(extended.resources());
        if (!fits) {
          continue;
        }
        double utilization = loaded.computeUtilization();
        double rank = utilization;
        if (trial.mode() != PlacementMode.COMPACT) {
          rank = utilization <= targetUtilization ? -utilization : utilization;
        } else if (group.get(0).role() == Role.LEDGER) {
          rank = ledgerPolicy.computeRank(machine, loaded, dataPath);
        }
        Candidate candidate = new Candidate(machine, extended, current.computePenalty(group), rank);
        if (best == null || PREFERENCE.compare(candidate, best) < 0) {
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
}
