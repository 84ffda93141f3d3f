package org.lossmeter.coordinator.fleet;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.coordinator.placement.Traffic;
import org.lossmeter.settings.NetworkCapacity;
import org.lossmeter.settings.Role;

/** The capacity of each machine and the part of it that running attempts hold. Thread-safe. */
public final class Reservations {
  /** The share of a machine that trials may reserve. The rest absorbs bursts and the agent. */
  public static final double USABLE_SHARE = 0.85;

  /** Disk use has no bursts, so a disk keeps the larger of this share and these bytes free. */
  private static final double DISK_MARGIN_SHARE = 0.05;

  private static final double DISK_MARGIN_BYTES = 1.5e9;

  /** Each degraded attempt multiplies what its machines admit by this, starting at their peak. */
  private static final double LIMIT_DECREASE_FACTOR = 0.9;

  private static final double LEDGER_LIMIT_DECREASE_FACTOR = 0.75;

  /** Below this utilization, a lost ledger had another cause than overload. */
  private static final double MIN_LEDGER_LIMIT = 0.2;

  private static final double LIMIT_INCREASE_PER_SUCCESS = 0.02;

  private final Map<Endpoint, MachineLoad> machines = new LinkedHashMap<>();

  /** The disk capacity when the machine was last idle, less the data that was kept since. */
  private final Map<Endpoint, Long> idleDiskBytes = new HashMap<>();

  /** The reply to the last heartbeat. */
  private final Map<Endpoint, MachineInfo> infos = new HashMap<>();

  private final Map<Endpoint, UsageWindow> usageWindows = new HashMap<>();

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
        computeUsableDiskBytes(info.freeDiskBytes()),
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
    infos.put(agent, info);
    if (info.usage() != null) {
      usageWindows
          .computeIfAbsent(agent, absent -> new UsageWindow())
          .addUsage(info.usage(), machine);
    }
    machines.put(
        agent,
        limitToFreeDisk(
            machine
                .withCapacity(measured.withDiskBytes(idleDiskBytes.getOrDefault(agent, 0L)))
                .withDescriptorLimit(
                    MachineRequirements.computeUsableDescriptorCount(info.openFileLimit()))));
  }

  /**
   * Returns {@code machine} with the limits that its measured use sets. They never exceed its
   * capacity. See journal/measured-admission.md.
   */
  public synchronized MachineLoad applyUsage(MachineLoad machine) {
    UsageWindow window = usageWindows.get(machine.agent());
    if (window == null) {
      return machine;
    }
    Resources reserved = machine.reserved();
    long unavailableBytes =
        machine.capacity().memoryBytes()
            - (long) ((double) window.getAvailableMemoryBytes() * USABLE_SHARE);
    MachineLoad limited =
        machine.isIdle() || unavailableBytes <= reserved.memoryBytes()
            ? machine
            : machine.withReserved(reserved.withMemoryBytes(unavailableBytes));
    return window.applyLimit(limited);
  }

  /** Returns whether the agent of {@code machine} reports what its cores are used for. */
  public synchronized boolean hasUsage(MachineLoad machine) {
    return usageWindows.containsKey(machine.agent());
  }

  /** Returns the free disk space at the last heartbeat. */
  public synchronized long getFreeDiskBytes(Endpoint agent) {
    MachineInfo info = infos.get(agent);
    return info == null ? 0 : info.freeDiskBytes();
  }

  /** Returns the part of {@code freeDiskBytes} that trials may reserve. */
  public static long computeUsableDiskBytes(long freeDiskBytes) {
    double freeBytes = (double) freeDiskBytes;
    double marginBytes = Math.max(DISK_MARGIN_BYTES, freeBytes * DISK_MARGIN_SHARE);
    return (long) Math.max(freeBytes * USABLE_SHARE, freeBytes - marginBytes);
  }

  /** Returns a value that is equal for the addresses of one agent. */
  synchronized String getAgentId(Endpoint agent) {
    MachineInfo info = infos.get(agent);
    return info == null || info.agentId() == null ? agent.toString() : info.agentId();
  }

  /** Returns a value that is equal for the agents of one machine. */
  synchronized String getMachineId(Endpoint agent) {
    MachineInfo info = infos.get(agent);
    return info == null || info.machineId() == null ? agent.host() : info.machineId();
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
    placement
        .processesByAgent()
        .forEach(
            (agent, processes) ->
                Optional.ofNullable(usageWindows.get(agent))
                    .ifPresent(window -> window.recordStart(processes)));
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
   * Lowers what the machines of a degraded attempt's workers and database nodes admit, or raises it
   * on all machines of a healthy one.
   */
  public synchronized void recordHealth(Placement placement, boolean degraded) {
    for (Endpoint agent :
        degraded ? placement.listDataPathAgents() : placement.processesByAgent().keySet()) {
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

  /**
   * Lowers what the machines of an attempt's ledger nodes admit. The other attempts that fail there
   * at the same time do not lower it further.
   */
  public synchronized void recordLostLedger(Placement placement) {
    for (Endpoint agent : placement.listAgents(role -> role == Role.LEDGER)) {
      Double peak = peakUtilizations.remove(agent);
      if (peak != null) {
        machines.computeIfPresent(
            agent,
            (key, machine) ->
                machine.withUtilizationLimit(
                    Math.min(
                        machine.utilizationLimit(),
                        Math.max(MIN_LEDGER_LIMIT, peak * LEDGER_LIMIT_DECREASE_FACTOR))));
      }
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
    long limit =
        machine.reserved().diskBytes() + computeUsableDiskBytes(getFreeDiskBytes(machine.agent()));
    return machine.withCapacity(
        machine.capacity().withDiskBytes(Math.min(machine.capacity().diskBytes(), limit)));
  }
}
