package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.math.NumberUtils;
import org.lossmeter.coordinator.campaign.TrialShapes.Shape;
import org.lossmeter.coordinator.placement.DiskGrowth;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.Resources;

/**
 * How many trials of one shape run at once. A trial needs its whole disk reservation only at its
 * end, so more of them fit if their starts are staggered. See journal/staggered-starts.md.
 *
 * @param interval the mean time between two starts on all machines together; zero if each trial
 *     starts as soon as it fits
 * @param largestPart what a staggered trial needs on the machine with most of its files
 */
record StartSchedule(int parallelCount, Duration interval, Resources largestPart) {
  static final StartSchedule NONE = new StartSchedule(0, Duration.ZERO, Resources.NONE);

  /** Staggers the starts only if the trials like {@code shape} then finish sooner. */
  static StartSchedule compute(
      Shape shape, Map<Shape, Integer> trialCounts, int maxParallel, List<MachineLoad> machines) {
    List<MachineLoad> idle =
        machines.stream().map(machine -> machine.withReserved(Resources.NONE)).toList();
    Placement alone = Placer.findPlacement(shape.demand(), idle).orElse(null);
    if (alone == null) {
      return NONE;
    }
    int trialCount = countComparableTrials(shape, trialCounts);
    int limit =
        Math.min(maxParallel, trialCounts.values().stream().mapToInt(Integer::intValue).sum());
    int batchSize = Placer.countConcurrentTrials(shape.demand(), idle, limit);
    StartSchedule batches = new StartSchedule(batchSize, Duration.ZERO, Resources.NONE);
    if (batchSize == limit || !mayBeStaggered(shape, machines)) {
      return batches;
    }
    Resources largestPart =
        Collections.max(
            alone.sumResourcesByAgent().values(), Comparator.comparingLong(Resources::diskBytes));
    List<MachineLoad> enlarged =
        idle.stream()
            .map(machine -> enlargeDisk(machine, largestPart.diskBytes(), shape.growth()))
            .toList();
    int parallelCount = Placer.countConcurrentTrials(shape.demand(), enlarged, limit);
    StartSchedule staggered =
        new StartSchedule(parallelCount, shape.duration().dividedBy(parallelCount), largestPart);
    return staggered
                .estimateDuration(shape, trialCount)
                .compareTo(batches.estimateDuration(shape, trialCount))
            < 0
        ? staggered
        : batches;
  }

  /**
   * Returns whether disk, rather than cores, may limit the trials of {@code shape}. Unlike {@link
   * #compute}, this places no trial.
   */
  static boolean mayBeStaggered(Shape shape, List<MachineLoad> machines) {
    Resources required = shape.sumResources();
    return shape.growth().allowsStaggering()
        && machines.stream()
            .map(MachineLoad::capacity)
            .anyMatch(
                capacity ->
                    (double) capacity.diskBytes() / (double) required.diskBytes()
                        < 2.0 * (double) capacity.millicores() / (double) required.millicores());
  }

  /** Counts the trials that reserve at least half as much disk as {@code shape}. */
  private static int countComparableTrials(Shape shape, Map<Shape, Integer> trialCounts) {
    long minBytes = shape.sumResources().diskBytes() / 2;
    return trialCounts.entrySet().stream()
        .filter(entry -> entry.getKey().sumResources().diskBytes() >= minBytes)
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  boolean isStaggered() {
    return !interval.isZero();
  }

  /** Returns the time between two staggered starts on {@code machine}. */
  Duration computeInterval(MachineLoad machine, DiskGrowth growth) {
    Resources capacity = enlargeDisk(machine, largestPart.diskBytes(), growth).capacity();
    long trialCount =
        NumberUtils.min(
            parallelCount,
            capacity.diskBytes() / largestPart.diskBytes(),
            capacity.millicores() / largestPart.millicores(),
            capacity.memoryBytes() / largestPart.memoryBytes());
    return growth.trialDuration().dividedBy(Math.max(1, trialCount));
  }

  /** Returns the time from the first start of {@code trialCount} trials to the last end. */
  private Duration estimateDuration(Shape shape, int trialCount) {
    return isStaggered()
        ? interval.multipliedBy(trialCount - 1L).plus(shape.duration())
        : shape.duration().multipliedBy((trialCount + parallelCount - 1L) / parallelCount);
  }

  /** Returns a machine on which as many whole reservations fit as staggered ones do here. */
  private static MachineLoad enlargeDisk(MachineLoad machine, long trialBytes, DiskGrowth growth) {
    Resources capacity = machine.capacity();
    double trialCount =
        growth.computeTrialCount((double) capacity.diskBytes() / (double) trialBytes);
    return machine.withCapacity(capacity.withDiskBytes((long) (trialCount * (double) trialBytes)));
  }
}
