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
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;

/**
 * Limits the processes that start at once on each machine. Their burst of CPU use would delay the
 * fault steps and the ledger's heartbeats of running attempts. See journal/measured-admission.md.
 */
public final class SetupLimit {
  /** An attempt's processes compile their code for this long after its load has begun. */
  static final Duration WARM_UP_DURATION = Duration.ofSeconds(5);

  /** The typical time from an attempt's start to the end of its warm-up. */
  static final Duration TYPICAL_DURATION = Duration.ofSeconds(10);

  /** A longer set-up waits for something else than cores. */
  static final Duration MAX_DURATION = Duration.ofMinutes(1);

  private static final long MILLICORES_PER_STARTING_PROCESS = 400;

  /** Without this share of its capacity for starts, a full machine could not replace its trials. */
  private static final double MIN_STARTING_SHARE = 0.6;

  private final Map<Endpoint, MachineLoad> machines = new HashMap<>();
  private final Map<Endpoint, Integer> startingCounts = new HashMap<>();

  /**
   * @param machines those that are limited, with the reservations of {@code setups} included
   * @param setups the attempts that are in their set-up or warm-up
   */
  public SetupLimit(List<MachineLoad> machines, List<Placement> setups) {
    machines.forEach(machine -> this.machines.put(machine.agent(), machine));
    setups.forEach(this::countProcesses);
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

  private boolean hasSpareCores(MachineLoad machine, Placement placement) {
    int startingCount = startingCounts.getOrDefault(machine.agent(), 0);
    int addedCount = placement.processesByAgent().getOrDefault(machine.agent(), List.of()).size();
    long capacity = machine.capacity().millicores();
    long spareMillicores =
        Math.max(
            capacity - machine.reserved().millicores(),
            Math.round((double) capacity * MIN_STARTING_SHARE));
    return startingCount == 0
        || (startingCount + addedCount) * MILLICORES_PER_STARTING_PROCESS <= spareMillicores;
  }

  private void countProcesses(Placement placement) {
    placement
        .processesByAgent()
        .forEach((agent, processes) -> startingCounts.merge(agent, processes.size(), Integer::sum));
  }
}
