package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.lang3.math.NumberUtils;
import org.lossmeter.coordinator.campaign.TrialShapes.Shape;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.settings.TrialSettings;

/**
 * Sorts the end of the queue by descending duration, so that no long trial starts last. The trials
 * before it keep their order, which gives each row a like share of a campaign that is cut short.
 * See journal/campaign-tail.md. Not thread-safe.
 */
final class StartOrder {
  /** The sorted part occupies all machines for this multiple of the longest trial's duration. */
  private static final int SORTED_DURATION_FACTOR = 2;

  private record RowKey(String profile, TrialSettings unseededSettings) {
    static RowKey of(CampaignTrial trial) {
      return new RowKey(trial.profile(), trial.settings().withSeed(0));
    }
  }

  /** The estimates are too coarse for smaller differences than a minute. */
  private record SortKey(CampaignTrial trial, boolean repeat, long minutes) {}

  private final TrialShapes shapes;
  private final int maxParallel;
  private final Set<RowKey> startedRows = new HashSet<>();
  private long longestMillis;
  private int maxQueuedCount;

  StartOrder(TrialShapes shapes, int maxParallel) {
    this.shapes = shapes;
    this.maxParallel = maxParallel;
  }

  /** Returns the order in which the {@code planned} trials start if none is rerun. */
  static List<CampaignTrial> predictOrder(
      List<CampaignTrial> planned, TrialShapes shapes, int maxParallel, Resources capacity) {
    StartOrder order = new StartOrder(shapes, maxParallel);
    planned.subList(0, order.findSortedStart(planned, capacity)).forEach(order::recordStart);
    return order.sortTrials(planned, capacity);
  }

  void recordStart(CampaignTrial trial) {
    startedRows.add(RowKey.of(trial));
  }

  /**
   * Every row's first trial still precedes all repeats.
   *
   * @param capacity the sum of all machines
   */
  List<CampaignTrial> sortTrials(List<CampaignTrial> queued, Resources capacity) {
    if (maxParallel == 1) {
      return queued;
    }
    int startIndex = findSortedStart(queued, capacity);
    Set<RowKey> coveredRows = new HashSet<>(startedRows);
    List<SortKey> keys = new ArrayList<>();
    for (CampaignTrial trial : queued.subList(startIndex, queued.size())) {
      Duration duration = shapes.estimateShape(trial).duration();
      keys.add(new SortKey(trial, !coveredRows.add(RowKey.of(trial)), duration.toMinutes()));
    }
    keys.sort(Comparator.comparing(SortKey::repeat).thenComparingLong(key -> -key.minutes));
    List<CampaignTrial> sorted = new ArrayList<>(queued.subList(0, startIndex));
    keys.forEach(key -> sorted.add(key.trial));
    return sorted;
  }

  private int findSortedStart(List<CampaignTrial> queued, Resources capacity) {
    // A queue of 100,000 trials is too long to scan in every call.
    if (queued.size() > maxQueuedCount) {
      maxQueuedCount = queued.size();
      for (CampaignTrial trial : queued) {
        longestMillis = Math.max(longestMillis, shapes.estimateShape(trial).duration().toMillis());
      }
    }
    int index = queued.size();
    double occupiedMillis = 0;
    while (index > 0 && occupiedMillis < SORTED_DURATION_FACTOR * longestMillis) {
      Shape shape = shapes.estimateShape(queued.get(--index));
      occupiedMillis += computeShare(shape.sumResources(), capacity) * shape.duration().toMillis();
    }
    return index;
  }

  /** A trial that needs more cores than {@code capacity} has runs alone. */
  private double computeShare(Resources demand, Resources capacity) {
    return Math.min(
        1,
        NumberUtils.max(
            1.0 / maxParallel,
            (double) demand.millicores() / Math.max(1, capacity.millicores()),
            (double) demand.memoryBytes() / Math.max(1, capacity.memoryBytes()),
            (double) demand.diskBytes() / Math.max(1, capacity.diskBytes())));
  }
}
