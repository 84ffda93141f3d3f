package org.lossmeter.coordinator.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.lossmeter.settings.Role;

/**
 * Places several trials together, each group of processes on the emptiest machine. The trials take
 * turns, so every trial's busiest processes have their machines before the small ones fill the
 * rest. Performs no I/O.
 */
final class BalancedPlacer {
  /** Node 1 is the first primary, and node 2 takes precedence among equal candidates. */
  private static final int LIKELY_PRIMARY_COUNT = 2;

  /**
   * Factors on reserved cores when machines are compared. A reservation is the mean over a primary
   * and its replicas, without the network's cost per packet. journal/scale.md has the measurements.
   */
  private static final double CLIENT_TRAFFIC_WEIGHT = 2;

  private static final double REPLICA_WEIGHT = 0.5;

  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparingLong(Candidate::penalty)
          .thenComparingInt(candidate -> candidate.machine.backoffCount())
          .thenComparingDouble(Candidate::weightedUtilization);

  /** The reservations of {@code machine} include {@code assignment}. */
  private record Candidate(
      int machineIndex,
      MachineLoad machine,
      Assignment assignment,
      long penalty,
      double weightedUtilization) {}

  private record Trial(
      List<List<ProcessDemand>> groups, TrialTraffic traffic, PlacementBuilder placement) {}

  private BalancedPlacer() {}

  /**
   * Returns one placement per trial, in order, or empty if one of them does not fit or gets fewer
   * failure domains than it would alone.
   */
  static Optional<List<Placement>> placeTrials(
      List<IdealPlacement> ideals, List<MachineLoad> machines) {
    List<Trial> trials =
        ideals.stream()
            .map(IdealPlacement::trial)
            .map(
                demand ->
                    new Trial(
                        orderGroups(demand.groupProcesses(machines.size())),
                        demand.traffic(),
                        new PlacementBuilder(demand)))
            .toList();
    List<MachineLoad> loads = new ArrayList<>(machines);
    double[] weightedUtilizations =
        machines.stream().mapToDouble(MachineLoad::computeUtilization).toArray();
    int maxGroupCount = trials.stream().mapToInt(trial -> trial.groups.size()).max().orElse(0);
    for (int index = 0; index < maxGroupCount; index++) {
      for (Trial trial : trials) {
        if (index < trial.groups.size()
            && !placeGroup(trial.groups.get(index), trial, loads, weightedUtilizations)) {
          return Optional.empty();
        }
      }
    }
    List<Placement> placements = new ArrayList<>();
    for (int index = 0; index < trials.size(); index++) {
      Placement placement = trials.get(index).placement.buildPlacement(/* undersized= */ false);
      if (!ideals.get(index).isMatchedBy(placement)) {
        return Optional.empty();
      }
      placements.add(placement);
    }
    return Optional.of(placements);
  }

  /** Puts the likely primaries first and the workers next, and otherwise keeps the order. */
  private static List<List<ProcessDemand>> orderGroups(List<List<ProcessDemand>> groups) {
    return groups.stream()
        .sorted(
            Comparator.comparing(
                group -> group.stream().noneMatch(BalancedPlacer::hasClientTraffic)))
        .toList();
  }

  private static double sumWeightedMillicores(Assignment assignment) {
    double millicores = 0;
    for (ProcessDemand process : assignment.processes()) {
      millicores += getWeight(process) * process.resources().millicores();
    }
    return millicores;
  }

  private static double getWeight(ProcessDemand process) {
    if (hasClientTraffic(process)) {
      return CLIENT_TRAFFIC_WEIGHT;
    }
    return process.role() == Role.DATABASE ? REPLICA_WEIGHT : 1;
  }

  private static boolean hasClientTraffic(ProcessDemand process) {
    return process.role() == Role.WORKER
        || (process.role() == Role.DATABASE && process.number() <= LIKELY_PRIMARY_COUNT);
  }

  /** Adds {@code group} to {@code trial} and to {@code loads}. Returns false if it fits nowhere. */
  private static boolean placeGroup(
      List<ProcessDemand> group,
      Trial trial,
      List<MachineLoad> loads,
      double[] weightedUtilizations) {
    Candidate best = null;
    for (int index = 0; index < loads.size(); index++) {
      MachineLoad machine = loads.get(index);
      if (!trial.placement.mayAssign(machine.agent(), group)) {
        continue;
      }
      Assignment current = trial.placement.getAssignment(machine.agent());
      Assignment extended = current.addGroup(group, trial.traffic);
      Resources others = machine.reserved().minus(current.resources());
      MachineLoad loaded = machine.withReserved(others.plus(extended.resources()));
      double addedMillicores = sumWeightedMillicores(extended) - sumWeightedMillicores(current);
      Candidate candidate =
          new Candidate(
              index,
              loaded,
              extended,
              current.computePenalty(group),
              weightedUtilizations[index] + addedMillicores / machine.capacity().millicores());
      if (loaded.isWithinLimits(extended.resources())
          && (best == null || PREFERENCE.compare(candidate, best) < 0)) {
        best = candidate;
      }
    }
    if (best == null) {
      return false;
    }
    loads.set(best.machineIndex, best.machine);
    weightedUtilizations[best.machineIndex] = best.weightedUtilization;
    trial.placement.setAssignment(best.machine.agent(), best.assignment);
    return true;
  }
}
