package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.campaign.TrialShapes.Shape;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Resources;

/**
 * On each machine, spaces the starts of the trials whose {@link StartSchedule} is staggered. Not
 * thread-safe.
 */
final class StaggeredStarts {
  /** A start that is late by at most this fraction of its interval does not delay the next one. */
  private static final int DELAY_DIVISOR = 4;

  private final TrialShapes shapes;
  private final int maxParallel;
  private final Map<Shape, StartSchedule> schedules = new HashMap<>();
  private final Map<Endpoint, Duration> nextStartTimes = new HashMap<>();

  /** The number of machines for which {@link #schedules} were computed. */
  private int machineCount;

  StaggeredStarts(TrialShapes shapes, int maxParallel) {
    this.shapes = shapes;
    this.maxParallel = maxParallel;
  }

  boolean isStaggered(CampaignTrial trial, List<CampaignTrial> queued, List<MachineLoad> machines) {
    if (machines.size() != machineCount) {
      machineCount = machines.size();
      schedules.clear();
    }
    return schedules
        .computeIfAbsent(
            shapes.estimateShape(trial),
            shape ->
                StartSchedule.mayBeStaggered(shape, machines)
                    ? StartSchedule.compute(
                        shape, shapes.countShapes(queued), maxParallel, machines)
                    : StartSchedule.NONE)
        .isStaggered();
  }

  /**
   * Until its next start is due, returns {@code machine} with disk for only the small parts of
   * {@code trial}, such as a ledger node.
   */
  MachineLoad withholdDisk(MachineLoad machine, CampaignTrial trial, Duration now) {
    StartSchedule schedule = getSchedule(trial);
    if (!schedule.isStaggered()
        || machine.reserved().dataPathProcessCount() == 0
        || now.compareTo(nextStartTimes.getOrDefault(machine.agent(), now)) >= 0) {
      return machine;
    }
    Resources reserved = machine.reserved();
    long withheldBytes = machine.capacity().diskBytes() - computeSmallPartBytes(schedule);
    return machine.withReserved(
        reserved.withDiskBytes(Math.max(reserved.diskBytes(), withheldBytes)));
  }

  void recordStart(
      CampaignTrial trial, Placement placement, List<MachineLoad> machines, Duration now) {
    StartSchedule schedule = getSchedule(trial);
    if (!schedule.isStaggered()) {
      return;
    }
    Map<Endpoint, Resources> parts = placement.sumResourcesByAgent();
    for (MachineLoad machine : machines) {
      if (parts.getOrDefault(machine.agent(), Resources.NONE).diskBytes()
          > computeSmallPartBytes(schedule)) {
        Duration interval = schedule.computeInterval(machine, shapes.estimateShape(trial).growth());
        Duration dueTime = nextStartTimes.getOrDefault(machine.agent(), now);
        nextStartTimes.put(machine.agent(), computeNextDueTime(dueTime, now, interval));
      }
    }
  }

  static Duration computeNextDueTime(Duration dueTime, Duration startTime, Duration interval) {
    Duration delay = startTime.minus(dueTime);
    boolean punctual =
        !delay.isNegative() && delay.compareTo(interval.dividedBy(DELAY_DIVISOR)) <= 0;
    return (punctual ? dueTime : startTime).plus(interval);
  }

  private static long computeSmallPartBytes(StartSchedule schedule) {
    return schedule.largestPart().diskBytes() / 2;
  }

  private StartSchedule getSchedule(CampaignTrial trial) {
    return schedules.getOrDefault(shapes.estimateShape(trial), StartSchedule.NONE);
  }
}
