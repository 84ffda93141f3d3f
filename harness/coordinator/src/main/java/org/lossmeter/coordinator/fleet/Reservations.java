package org.lossmeter.coordinator.fleet;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.coordinator.placement.Traffic;
import org.lossmeter.settings.NetworkCapacity;

/** The capacity of each machine and the part of it that running attempts hold. Thread-safe. */
public final class Reservations {
  /** The share of a machine that trials may reserve. The rest absorbs bursts and the agent. */
  private static final double USABLE_SHARE = 0.85;

  /** Each degraded attempt multiplies what its machines admit by this, starting at their peak. */
  private static final double LIMIT_DECREASE_FACTOR = 0.9;

  private static final double LIMIT_INCREASE_PER_SUCCESS = 0.02;

  private final Map<Endpoint, MachineLoad> machines = new LinkedHashMap<>();

  /** The disk capacity when the machine was last idle, less the data that was kept since. */
  private final Map<Endpoint, Long> idleDiskBytes = new HashMap<>();

  /** The usable part of the free disk space at the last heartbeat. */
  private final Map<Endpoint, Long> freeDiskBytes = new HashMap<>();

  private final Map<Endpoint, Double> peakUtilizations = new HashMap<>();
  private NetworkCapacity network;
  private int reservationCount;

  public Reservations(NetworkCapacity network) {
    this.network = network;
  }

  static Resources computeCapacity(MachineInfo info, NetworkCapacity network) {
    return new Resources(
        (long) (info.cores() * 1e3 * USABLE_SHARE),
        (long) (info.memoryBytes() * USABLE_SHARE),
        (long) (info.freeDiskBytes() * USABLE_SHARE),
        new Traffic(
                network.packetsPerSecond(), network.megabitsPerSecond() * 1_000_000L / Byte.SIZE)
            .times(USABLE_SHARE));
  }

  /**
   * A busy machine's free disk space already reflects part of its reservations, so it only limits
   * what further trials may reserve.
   */
  public synchronized void updateCapacity(Endpoint agent, MachineInfo info) {
    Resources measured = computeCapacity(info, network);
    MachineLoad machine =
        machines.getOrDefault(agent, new MachineLoad(agent, measured, Resources.NONE));
    if (machine.isIdle()) {
      idleDiskBytes.put(agent, measured.diskBytes());
    }
    freeDiskBytes.put(agent, measured.diskBytes());
    machines.put(
        agent,
        limitToFreeDisk(
            machine.withCapacity(measured.withDiskBytes(idleDiskBytes.getOrDefault(agent, 0L)))));
  }

  /** Applies from each machine's next {@link #updateCapacity}. */
  synchronized void setNetwork(NetworkCapacity newNetwork) {
    network = newNetwork;
  }

  synchronized int countReservations() {
    return reservationCount;
  }

  synchronized boolean isIdle(Endpoint agent) {
    MachineLoad machine = machines.get(agent);
    return machine == null || machine.isIdle();
  }

  public synchronized List<MachineLoad> listMachines() {
    return List.copyOf(machines.values());
  }

  /** Reserves what {@code placement} needs on known machines, and returns the matching release. */
  public synchronized Runnable reserveResources(Placement placement) {
    Map<Endpoint, Resources> amounts = placement.sumResourcesByAgent();
    amounts.keySet().retainAll(machines.keySet());
    reservationCount++;
    amounts.forEach(
        (agent, amount) ->
            machines.computeIfPresent(
                agent, (key, machine) -> machine.withReserved(machine.reserved().plus(amount))));
    amounts
        .keySet()
        .forEach(
            agent ->
                peakUtilizations.merge(
                    agent,
                    Objects.requireNonNull(machines.get(agent)).computeUtilization(),
                    Math::max));
    return () -> releaseResources(amounts);
  }

  /**
   * Adapts what the machines of an attempt's workers and database nodes admit to the attempt's
   * health.
   */
  public synchronized void recordHealth(Placement placement, boolean degraded) {
    for (Endpoint agent : placement.listDataPathAgents()) {
      machines.computeIfPresent(
          agent,
          (key, machine) ->
              machine.withUtilizationLimit(
                  degraded
                      ? Math.min(
                              machine.utilizationLimit(), peakUtilizations.getOrDefault(agent, 1.0))
                          * LIMIT_DECREASE_FACTOR
                      : Math.min(1, machine.utilizationLimit() + LIMIT_INCREASE_PER_SUCCESS)));
    }
  }

  /** Withholds the disk space of data that outlives its attempt. */
  public synchronized void deductDisk(Endpoint agent, long diskBytes) {
    idleDiskBytes.computeIfPresent(agent, (key, bytes) -> bytes - diskBytes);
    machines.computeIfPresent(
        agent,
        (key, machine) ->
            machine.withCapacity(machine.capacity().minus(new Resources(0, 0, diskBytes))));
  }

  private synchronized void releaseResources(Map<Endpoint, Resources> amounts) {
    reservationCount--;
    amounts.forEach(
        (agent, amount) ->
            machines.computeIfPresent(
                agent,
                (key, machine) ->
                    limitToFreeDisk(machine.withReserved(machine.reserved().minus(amount)))));
  }

  private MachineLoad limitToFreeDisk(MachineLoad machine) {
    long limit = machine.reserved().diskBytes() + freeDiskBytes.getOrDefault(machine.agent(), 0L);
    return machine.withCapacity(
        machine.capacity().withDiskBytes(Math.min(machine.capacity().diskBytes(), limit)));
  }
}
