package org.lossmeter.coordinator.placement;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;

/**
 * The placement that a trial gets when it runs alone. It decides the trial's mode, so that a busy
 * fleet makes a trial wait and never spreads it or merges its failure domains.
 *
 * @param trial with a mode other than {@link PlacementMode#AUTO}, and only the {@code
 *     avoidedAgents} that it can do without
 */
record IdealPlacement(TrialDemand trial, Placement placement) {
  /** Returns empty if the machines have too little memory or disk. */
  static Optional<IdealPlacement> findPlacement(TrialDemand trial, List<MachineLoad> machines) {
    List<MachineLoad> idle =
        machines.stream().map(machine -> machine.withReserved(Resources.NONE)).toList();
    Set<Endpoint> slowAgents =
        machines.stream()
            .filter(MachineLoad::slow)
            .map(MachineLoad::agent)
            .collect(Collectors.toSet());
    Set<Endpoint> avoidedAgents = new HashSet<>(slowAgents);
    avoidedAgents.addAll(trial.avoidedAgents());
    return selectMode(trial.withAvoidedAgents(Set.of()), idle)
        .map(
            ideal ->
                ideal
                    .avoidAgents(avoidedAgents, idle)
                    .or(() -> ideal.avoidAgents(slowAgents, idle))
                    .orElse(ideal));
  }

  /** Returns whether {@code other} has failure domains as good as this placement's. */
  boolean isMatchedBy(Placement other) {
    return FailureDomains.computePenalty(other) <= FailureDomains.computePenalty(placement);
  }

  private static Optional<IdealPlacement> selectMode(TrialDemand trial, List<MachineLoad> idle) {
    if (trial.mode() == PlacementMode.AUTO) {
      return packTrial(trial.withMode(PlacementMode.COMPACT), idle, /* undersized= */ false)
          .filter(compact -> compact.hasSeparateLedgerNodes(idle.size()))
          .or(() -> selectMode(trial.withMode(PlacementMode.SPREAD), idle));
    }
    return packTrial(trial, idle, /* undersized= */ false)
        .or(() -> packTrial(trial, idle, /* undersized= */ true));
  }

  /** Returns empty if the trial needs {@code agents} to match this placement. */
  private Optional<IdealPlacement> avoidAgents(Set<Endpoint> agents, List<MachineLoad> idle) {
    return agents.isEmpty()
        ? Optional.of(this)
        : packTrial(trial.withAvoidedAgents(agents), idle, placement.undersized())
            .filter(other -> isMatchedBy(other.placement));
  }

  private boolean hasSeparateLedgerNodes(int machineCount) {
    return placement.listAgents(role -> role == Role.LEDGER).size()
        >= Math.min(machineCount, trial.traffic().ledgerCount());
  }

  private static Optional<IdealPlacement> packTrial(
      TrialDemand trial, List<MachineLoad> idle, boolean undersized) {
    return new BinPacker(idle, 0, undersized, LedgerPolicy.DEDICATED)
        .packTrial(trial)
        .map(placement -> new IdealPlacement(trial, placement));
  }
}
