package org.lossmeter.coordinator.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.settings.Endpoint;
import org.lossmeter.settings.Role;

/**
 * Places several trials together, each process on the emptiest machine. The trials take turns, so
 * every trial's busiest processes have their machines before the small ones fill the rest. Performs
 * no I/O.
 */
public final class BalancedPlacer {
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
          .thenComparingDouble(Candidate::weightedUtilization);

  /** The reservations of {@code machine} include {@code process}. */
  private record Candidate(
      int machineIndex,
      MachineLoad machine,
      ProcessDemand process,
      long penalty,
      double weightedUtilization) {}

  private record Trial(
      List<ProcessDemand> processes, Map<Endpoint, List<ProcessDemand>> processesByAgent) {}

  private BalancedPlacer() {}

  /**
   * Returns one placement per trial, in order. Returns empty if a trial does not fit or gets fewer
   * failure domains than it would alone; {@link Placer#placeTrial} packs more densely.
   */
  public static Optional<List<Placement>> placeTrials(
      List<List<ProcessDemand>> trials, List<MachineLoad> machines) {
    List<Trial> ordered =
        trials.stream()
            .map(processes -> new Trial(orderProcesses(processes), new LinkedHashMap<>()))
            .toList();
    List<MachineLoad> loads = new ArrayList<>(machines);
    double[] weightedUtilizations =
        machines.stream().mapToDouble(MachineLoad::computeUtilization).toArray();
    int maxProcessCount = trials.stream().mapToInt(List::size).max().orElse(0);
    for (int index = 0; index < maxProcessCount; index++) {
      for (Trial trial : ordered) {
        if (index < trial.processes.size()
            && !placeProcess(trial.processes.get(index), trial, loads, weightedUtilizations)) {
          return Optional.empty();
        }
      }
    }
    Map<List<ProcessDemand>, Long> idealPenalties = new HashMap<>();
    List<Placement> placements = new ArrayList<>();
    for (int index = 0; index < trials.size(); index++) {
      Placement placement =
          new Placement(ordered.get(index).processesByAgent, /* undersized= */ false);
      long idealPenalty =
          idealPenalties.computeIfAbsent(
              trials.get(index),
              processes ->
                  Placer.placeOnIdleMachines(processes, machines)
                      .map(FailureDomains::computePenalty)
                      .orElse(0L));
      if (FailureDomains.computePenalty(placement) > idealPenalty) {
        return Optional.empty();
      }
      placements.add(placement);
    }
    return Optional.of(placements);
  }

  /** Puts the likely primaries first and the workers next, and otherwise keeps the order. */
  private static List<ProcessDemand> orderProcesses(List<ProcessDemand> processes) {
    return processes.stream()
        .sorted(Comparator.comparing(process -> !hasClientTraffic(process)))
        .toList();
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

  /**
   * Adds {@code process} to {@code trial} and to {@code loads}. Returns false if it fits nowhere.
   */
  private static boolean placeProcess(
      ProcessDemand process, Trial trial, List<MachineLoad> loads, double[] weightedUtilizations) {
    Candidate best = null;
    for (int index = 0; index < loads.size(); index++) {
      MachineLoad machine = loads.get(index);
      List<ProcessDemand> colocated =
          trial.processesByAgent.getOrDefault(machine.agent(), List.of());
      ProcessDemand demand = process.discountReplica(colocated);
      MachineLoad loaded = machine.withReserved(machine.reserved().plus(demand.resources()));
      Candidate candidate =
          new Candidate(
              index,
              loaded,
              demand,
              FailureDomains.computePenalty(process.role(), colocated),
              weightedUtilizations[index]
                  + getWeight(process)
                      * demand.resources().millicores()
                      / machine.capacity().millicores());
      if (loaded.hasEnoughMemoryAndDisk()
          && loaded.hasEnoughCores()
          && (best == null || PREFERENCE.compare(candidate, best) < 0)) {
        best = candidate;
      }
    }
    if (best == null) {
      return false;
    }
    loads.set(best.machineIndex, best.machine);
    weightedUtilizations[best.machineIndex] = best.weightedUtilization;
    trial
        .processesByAgent
        .computeIfAbsent(best.machine.agent(), agent -> new ArrayList<>())
        .add(best.process);
    return true;
  }
}
