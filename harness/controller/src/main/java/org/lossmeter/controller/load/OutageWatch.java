package org.lossmeter.controller.load;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.lossmeter.recording.observation.LoadObservation;

/** Finds the longest outage of the load in the workers' counters of one fault. */
public final class OutageWatch {
  private static final long WINDOW_MILLIS = 2_000;

  private final NavigableMap<Long, LoadObservation> samples = new TreeMap<>();
  private final int slotTolerance;

  /** Counters that are read at different instants differ by up to one slot per worker. */
  public OutageWatch(int workerCount) {
    slotTolerance = workerCount;
  }

  public void recordSample(LoadObservation sample) {
    samples.put(sample.millis(), sample);
  }

  public LoadObservation getLastSample() {
    return samples.lastEntry().getValue();
  }

  /**
   * Returns the most milliseconds of load that were dropped within one window. A worker that only
   * missed a poll seems to have dropped writes, until a later sample has its counters.
   */
  public long computeOutageMillis() {
    NavigableMap<Long, Long> droppedByMillis = new TreeMap<>();
    long droppedCount = Long.MAX_VALUE;
    long outageMillis = 0;
    for (LoadObservation start : samples.descendingMap().values()) {
      droppedCount = Math.min(droppedCount, start.countDropped());
      droppedByMillis.put(start.millis(), droppedCount);
      Map.Entry<Long, Long> end =
          Objects.requireNonNullElse(
              droppedByMillis.ceilingEntry(start.millis() + WINDOW_MILLIS),
              droppedByMillis.lastEntry());
      long scheduledCount =
          Objects.requireNonNull(samples.get(end.getKey())).scheduled() - start.scheduled();
      outageMillis =
          Math.max(
              outageMillis,
              (end.getKey() - start.millis())
                  * (end.getValue() - droppedCount - slotTolerance)
                  / Math.max(1, scheduledCount));
    }
    return outageMillis;
  }
}
