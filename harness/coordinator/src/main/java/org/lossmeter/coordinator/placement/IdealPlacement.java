package org.lossmeter.coordinator.placement;

import java.util.List;
import java.util.Optional;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;

/**
 * The placement that a trial gets when it runs alone. It decides the trial's mode, so that a busy
 * fleet makes a trial wait and never spreads it or merges its failure domains.
 *
 * @param trial with a mode other than {@link PlacementMode#AUTO}
 */
record IdealPlacement(TrialDemand trial, Placement placement) {
  /** Returns empty if the machines have too little memory or disk. */
  static Optional<IdealPlacement> findPlacement(TrialDemand trial, List<MachineLoad> machines) {
    List<MachineLoad> idle =
        machines.stream().map(machine -> machine.withReserved(Resources.NONE)).toList();
    if (trial.mode() == PlacementMode.AUTO) {
      return packTrial(trial.withMode(PlacementMode.COMPACT), idle, /* undersized= */ false)
          .filter(compact -> compact.hasSeparateLedgerNodes(machines.size()))
          .or(() -> findPlacement(trial.withMode(PlacementMode.SPREAD), machines));
    }
    return packTrial(trial, idle, /* undersized= */ false)
        .or(() -> packTrial(trial, idle, /* undersized= */ true));
  }

  /** Returns whether {@code other} has failure domains as good as this placement's. */
  boolean isMatchedBy(Placement other) {
    return FailureDomains.computePenalty(other) <= FailureDomains.computePenalty(placement);
  }

  private boolean hasSeparateLedgerNodes(int machineCount) {
    return placement.listAgents(role -> role == Role.LEDGER).size()
        >= Math.min(machineCount, trial.traffic().ledgerCount());
  }

  private static Optional<IdealPlacement> packTrial(
      TrialDemand trial, List<MachineLoad> idle, boolean undersized) {
    return new BinPacker(idle, 0, undersized)
        .packTrial(trial)
        .map(placement -> new IdealPlacement(trial, placement));
  }
}
