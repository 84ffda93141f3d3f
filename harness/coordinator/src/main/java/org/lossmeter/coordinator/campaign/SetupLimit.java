package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;
import org.lossmeter.coordinator.fleet.Reservations;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.ProcessDemand;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.settings.Role;

/**
 * Limits the processes that start at once on each machine. Their burst of CPU use would delay the
 * fault steps and the ledger's heartbeats of running attempts. See journal/measured-admission.md.
 */
public final class SetupLimit {
  /** An attempt's processes compile their code for this long after its load has begun. */
  static final Duration WARM_UP_DURATION = Duration.ofSeconds(5);

  /** The typical time from an attempt's start to the end of its warm-up. */
  static final Duration TYPICAL_DURATION = Duration.ofSeconds(12);

  /** A longer set-up waits for something else than cores. */
  static final Duration MAX_DURATION = Duration.ofMinutes(1);

  private static final long MILLICORES_PER_STARTING_PROCESS = 400;

  /** Most ledger nodes start in a JVM that already runs. */
  private static final long MILLICORES_PER_STARTING_LEDGER_NODE = 200;

  /** Suits a machine that is half as fast as the estimates assume. */
  private static final double MAX_UNMEASURED_UTILIZATION = 0.5;

  /** Without this share of its capacity for starts, a full machine could not replace its trials. */
  private static final double MIN_STARTING_SHARE = 0.6;

  private final Map<Endpoint, MachineLoad> machines = new HashMap<>();

  // Separate, so that the ledger nodes of other trials do not delay a machine's own trial.
  private final Map<Endpoint, Integer> startingProcessCounts = new HashMap<>();
  private final Map<Endpoint, Integer> startingLedgerNodeCounts = new HashMap<>();

  /**
   * @param machines those that are limited, with the reservations of {@code setups} included
   * @param setups the attempts that are in their set-up or warm-up
   */
  SetupLimit(List<MachineLoad> machines, List<Placement> setups) {
    machines.forEach(machine -> this.machines.put(machine.agent(), machine));
    setups.forEach(this::countProcesses);
  }

  /** Limits those of {@code machines} whose agents report their use. */
  public static SetupLimit create(
      Reservations reservations, List<MachineLoad> machines, List<Placement> setups) {
    return new SetupLimit(
        machines.stream().filter(reservations::hasUsage).map(reservations::applyUsage).toList(),
        setups);
  }

  /**
   * Returns whether an attempt that started {@code elapsedNanos} ago is in its set-up or warm-up.
   */
  public static boolean isStarting(@Nullable AttemptProgress progress, long elapsedNanos) {
    return elapsedNanos < MAX_DURATION.toNanos()
        && (progress == null
            || progress.phase() == Phase.SETUP
            || (progress.phase() == Phase.LOAD
                && progress.elapsedMillis() < WARM_UP_DURATION.toMillis()));
  }

  /** Counts the set-up of {@code placement}, unless it must wait. */
  public boolean tryStart(Placement placement) {
    List<MachineLoad> loaded =
        placement.addReservations(
            placement.processesByAgent().keySet().stream()
                .map(machines::get)
                .filter(Objects::nonNull)
                .toList());
    if (!loaded.stream().allMatch(machine -> hasSpareCores(machine, placement))) {
      return false;
    }
    loaded.forEach(machine -> machines.put(machine.agent(), machine));
    countProcesses(placement);
    return true;
  }

  /** The reservations of {@code machine} include {@code placement}. */
  private boolean hasSpareCores(MachineLoad machine, Placement placement) {
    List<ProcessDemand> added =
        placement.processesByAgent().getOrDefault(machine.agent(), List.of());
    long addedDataPathCount = ResourceModel.sumResources(added).dataPathProcessCount();
    if (machine.unmeasured()
        && addedDataPathCount > 0
        && addedDataPathCount < machine.reserved().dataPathProcessCount()
        && machine.computeUtilization() > MAX_UNMEASURED_UTILIZATION) {
      return false;
    }
    long capacity = machine.capacity().millicores();
    long spareMillicores =
        Math.max(
            capacity - machine.reserved().millicores(),
            Math.round((double) capacity * MIN_STARTING_SHARE));
    int ledgerNodeCount = countRemoteLedgerNodes(added);
    return isWithinLimit(
            startingProcessCounts.getOrDefault(machine.agent(), 0),
            added.size() - ledgerNodeCount,
            spareMillicores / MILLICORES_PER_STARTING_PROCESS)
        && isWithinLimit(
            startingLedgerNodeCounts.getOrDefault(machine.agent(), 0),
            ledgerNodeCount,
            spareMillicores / MILLICORES_PER_STARTING_LEDGER_NODE);
  }

  private static boolean isWithinLimit(int startingCount, int addedCount, long maxCount) {
    return startingCount == 0 || addedCount == 0 || startingCount + addedCount <= maxCount;
  }

  private void countProcesses(Placement placement) {
    placement
        .processesByAgent()
        .forEach(
            (agent, processes) -> {
              int ledgerNodeCount = countRemoteLedgerNodes(processes);
              startingLedgerNodeCounts.merge(agent, ledgerNodeCount, Integer::sum);
              startingProcessCounts.merge(agent, processes.size() - ledgerNodeCount, Integer::sum);
            });
  }

  /** Returns 0 for ledger nodes beside their trial's other processes, and those count alike. */
  private static int countRemoteLedgerNodes(List<ProcessDemand> processes) {
    return processes.stream().allMatch(process -> process.role() == Role.LEDGER)
        ? processes.size()
        : 0;
  }
}
