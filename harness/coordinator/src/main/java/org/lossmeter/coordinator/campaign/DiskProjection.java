package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.placement.DiskGrowth;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Resources;

/**
 * Projects the running attempts' disk use, so that a trial can start on space that an older one
 * releases in time. An attempt that is not recorded here, such as an adopted one, holds its whole
 * reservation. Times count from the start of the run. Not thread-safe.
 */
final class DiskProjection {
  /** The free space must last for this fraction of each trial's growth. */
  private static final int GUARD_DIVISOR = 20;

  /** The time that an attempt may need to finish its round after the free space was measured. */
  private static final Duration STOP_TIME = Duration.ofSeconds(30);

  /** One attempt's files on one machine. */
  private record Allocation(
      String trialId, long finalBytes, boolean hasDataPath, DiskGrowth growth, Duration start) {
    double computeBytes(Duration time) {
      return (double) finalBytes * growth.computeShare(time.minus(start));
    }

    /** The load of an overdue attempt goes on, so its files outgrow {@code finalBytes}. */
    double computeImminentGrowthBytes(Duration now) {
      Duration horizon = growth.growthDuration().dividedBy(GUARD_DIVISOR);
      if (now.compareTo(computeReleaseTime()) <= 0) {
        return computeBytes(now.plus(horizon)) - computeBytes(now);
      }
      return (double) finalBytes
          * growth.computeShareIncrease(Collections.max(List.of(horizon, STOP_TIME)));
    }

    Duration computeReleaseTime() {
      return start.plus(growth.computeReleaseAge());
    }

    /** An attempt that is overdue at {@code now} is never expected to release its files. */
    boolean isHeldAt(Duration time, Duration now) {
      return time.compareTo(computeReleaseTime()) <= 0 || now.compareTo(computeReleaseTime()) > 0;
    }
  }

  /** In the order of their starts. */
  private final Map<Endpoint, List<Allocation>> allocationsByAgent = new HashMap<>();

  void recordStart(String trialId, Placement placement, DiskGrowth growth, Duration now) {
    placement
        .sumResourcesByAgent()
        .forEach(
            (agent, resources) ->
                allocationsByAgent
                    .computeIfAbsent(agent, absent -> new ArrayList<>())
                    .add(
                        new Allocation(
                            trialId,
                            resources.diskBytes(),
                            resources.dataPathProcessCount() > 0,
                            growth,
                            now)));
  }

  void recordEnd(String trialId, Placement placement) {
    for (Endpoint agent : placement.processesByAgent().keySet()) {
      listAllocations(agent).removeIf(allocation -> allocation.trialId.equals(trialId));
    }
  }

  static boolean isOvercommitted(MachineLoad machine) {
    return machine.reserved().diskBytes() > machine.capacity().diskBytes();
  }

  /**
   * Returns {@code machine} with as much unreserved disk as a trial with {@code growth} may reserve
   * if it starts at {@code now}.
   */
  MachineLoad projectLoad(MachineLoad machine, long freeBytes, DiskGrowth growth, Duration now) {
    List<Allocation> allocations = listAllocations(machine.agent());
    if (allocations.isEmpty()) {
      return machine;
    }
    long unrecordedBytes =
        machine.reserved().diskBytes()
            - allocations.stream().mapToLong(Allocation::finalBytes).sum();
    double limitBytes =
        Math.min(
            (double) (machine.capacity().diskBytes() - unrecordedBytes),
            (double) freeBytes + sumBytes(allocations, now, now));
    Duration end = now.plus(growth.computeReleaseAge());
    // The total use peaks just before a release.
    double reservableBytes = limitBytes - sumBytes(allocations, end, now);
    for (Allocation allocation : allocations) {
      Duration time = allocation.computeReleaseTime();
      if (time.compareTo(now) >= 0 && time.compareTo(end) < 0) {
        reservableBytes =
            Math.min(
                reservableBytes,
                (limitBytes - sumBytes(allocations, time, now))
                    / growth.computeShare(time.minus(now)));
      }
    }
    Resources reserved = machine.reserved();
    long projectedBytes = machine.capacity().diskBytes() - (long) reservableBytes;
    return machine.withReserved(
        reserved.withDiskBytes(Math.min(reserved.diskBytes(), projectedBytes)));
  }

  /**
   * Returns the youngest growing trial on {@code machine} if the growing ones would soon use up
   * {@code freeBytes}, because an attempt runs for longer than projected. A trial that has only a
   * ledger node there outlasts a full disk.
   */
  Optional<String> findExcessTrial(
      MachineLoad machine, long freeBytes, Predicate<String> isGrowing, Duration now) {
    double growthBytes = 0;
    String youngestId = null;
    for (Allocation allocation : listAllocations(machine.agent())) {
      double bytes = allocation.computeImminentGrowthBytes(now);
      if (bytes > 0 && isGrowing.test(allocation.trialId)) {
        growthBytes += bytes;
        youngestId = allocation.hasDataPath ? allocation.trialId : youngestId;
      }
    }
    return growthBytes > (double) freeBytes ? Optional.ofNullable(youngestId) : Optional.empty();
  }

  private static double sumBytes(List<Allocation> allocations, Duration time, Duration now) {
    return allocations.stream()
        .filter(allocation -> allocation.isHeldAt(time, now))
        .mapToDouble(allocation -> allocation.computeBytes(time))
        .sum();
  }

  private List<Allocation> listAllocations(Endpoint agent) {
    return allocationsByAgent.getOrDefault(agent, new ArrayList<>());
  }
}
