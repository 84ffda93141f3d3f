package org.lossmeter.agent.process;

import java.time.Duration;

/** Derives a process's SIGSTOP intervals from periodic samples of its state. Thread-safe. */
final class StopTracker {
  private boolean stopped;
  private boolean unplanned;
  private long unplannedSampleCount;
  private long firstSampleNanos;
  private long lastSampleNanos;
  private String switchCount = "";
  private boolean ranSinceSample;

  /** Call it before a sample of a stopped process. A new count shows that the process has run. */
  synchronized void recordSwitchCount(String count) {
    ranSinceSample = !count.equals(switchCount);
    switchCount = count;
  }

  /** {@code plannedNow} is whether a fault step has stopped the process. */
  synchronized void recordSample(boolean stoppedNow, boolean plannedNow, long nowNanos) {
    boolean stillStopped = stopped && stoppedNow;
    if (!stillStopped || ranSinceSample) {
      firstSampleNanos = nowNanos;
    }
    lastSampleNanos = nowNanos;
    stopped = stoppedNow;
    unplanned = stillStopped && !plannedNow;
    unplannedSampleCount += unplanned ? 1 : 0;
  }

  /** Returns a lower bound on the length of the current stop; zero if the process runs. */
  synchronized Duration getStopDuration() {
    return Duration.ofNanos(lastSampleNanos - firstSampleNanos);
  }

  /** Like {@link #getStopDuration}, but zero for a fault step's stop. */
  synchronized Duration getUnplannedStopDuration() {
    return unplanned ? getStopDuration() : Duration.ZERO;
  }

  /** Returns how often a stop that no fault step caused has spanned two samples. */
  synchronized long getUnplannedSampleCount() {
    return unplannedSampleCount;
  }
}
