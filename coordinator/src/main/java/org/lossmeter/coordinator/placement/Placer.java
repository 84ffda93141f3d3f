package org.lossmeter.coordinator.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.lossmeter.core.UsageException;
import org.lossmeter.settings.Endpoint;
import org.lossmeter.settings.Role;

/** Decides whether a trial starts now, and on which machines. Performs no I/O. */
public final class Placer {
  /** Machines fill to this multiple of the mean utilization, which makes up for fragmentation. */
  private static final double PACKING_FACTOR = 1.25;

  private Placer() {}

  /**
   * Returns a placement beside the existing reservations, or empty if the trial must wait. A trial
   * waits rather than accept fewer failure domains than idle machines would give it.
   *
   * @param meanUtilization the share of all cores that running and queued trials need
   */
  public static Optional<Placement> placeTrial(
      List<ProcessDemand> processes, List<MachineLoad> machines, double meanUtilization) {
    Optional<Placement> ideal = placeOnIdleMachines(processes, machines);
    if (ideal.isEmpty()) {
      return ideal;
    }
    long idealPenalty = FailureDomains.computePenalty(ideal.get());
    boolean idle = machines.stream().allMatch(machine -> machine.reserved().equals(Resources.NONE));
    return new BinPacker(
            machines, Math.min(1, meanUtilization * PACKING_FACTOR), ideal.get().undersized())
        .packProcesses(processes)
        .filter(placement -> FailureDomains.computePenalty(placement) <= idealPenalty)
        .or(() -> idle ? ideal : Optional.empty());
  }

  /**
   * Returns the placement that the trial gets when it runs alone.
   *
   * @throws UsageException if the machines have too little memory or disk
   */
  public static Placement requirePlacement(
      List<ProcessDemand> processes, List<MachineLoad> machines) {
    return placeOnIdleMachines(processes, machines)
        .orElseThrow(() -> new UsageException(describeShortage(processes, machines)));
  }

  /** Returns how many copies of the trial, up to {@code limit}, can run at once. */
  public static int countConcurrentTrials(
      List<ProcessDemand> processes, List<MachineLoad> machines, int limit) {
    double utilization =
        computeUtilization(ResourceModel.sumResources(processes).times(limit), machines);
    List<MachineLoad> remaining = machines;
    for (int trialCount = 0; trialCount < limit; trialCount++) {
      Optional<Placement> placement = placeTrial(processes, remaining, utilization);
      if (placement.isEmpty()) {
        return trialCount;
      }
      remaining = placement.get().addReservations(remaining);
    }
    return limit;
  }

  /** Returns the share of all cores that the reservations and {@code queued} need together. */
  public static double computeUtilization(Resources queued, List<MachineLoad> machines) {
    Resources total = machines.stream().map(MachineLoad::reserved).reduce(queued, Resources::plus);
    return (double) total.millicores() / sumCapacity(machines).millicores();
  }

  public static Resources sumCapacity(List<MachineLoad> machines) {
    return machines.stream().map(MachineLoad::capacity).reduce(Resources.NONE, Resources::plus);
  }

  /** Chooses which of an attempt's {@code reachableAgents} takes over its controller. */
  public static Optional<Endpoint> chooseControllerAgent(
      Placement placement, List<Endpoint> reachableAgents) {
    return reachableAgents.stream()
        .min(
            Comparator.comparingLong(
                agent ->
                    FailureDomains.computePenalty(
                        Role.CONTROLLER,
                        placement.processesByAgent().getOrDefault(agent, List.of()))));
  }

  static Optional<Placement> placeOnIdleMachines(
      List<ProcessDemand> processes, List<MachineLoad> machines) {
    List<MachineLoad> idle =
        machines.stream().map(machine -> machine.withReserved(Resources.NONE)).toList();
    return new BinPacker(idle, 0, /* undersized= */ false)
        .packProcesses(processes)
        .or(() -> new BinPacker(idle, 0, /* undersized= */ true).packProcesses(processes));
  }

  private static String describeShortage(
      List<ProcessDemand> processes, List<MachineLoad> machines) {
    Resources required = ResourceModel.sumResources(processes);
    Resources available = sumCapacity(machines);
    String resource = "memory or disk on single machines";
    if (required.diskBytes() > available.diskBytes()) {
      resource = "disk space";
    } else if (required.memoryBytes() > available.memoryBytes()) {
      resource = "memory";
    }
    return "not enough %s: a trial needs about %s, and %s are available; lower load.rate, load.duration, load.writes or load.workers"
        .formatted(resource, required, available);
  }
}
