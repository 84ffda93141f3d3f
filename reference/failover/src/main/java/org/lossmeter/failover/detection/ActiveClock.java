package org.lossmeter.failover.detection;

import java.time.Duration;

/**
 * Measures the time during which the manager was running. A long gap between two readings means
 * that the manager itself was paused or starved, and must not count against the primary.
 */
public final class ActiveClock {
  private final long maxStepNanos;
  private boolean started;
  private long lastReadingNanos;
  private long activeNanos;

  public ActiveClock(Duration maxStep) {
    this.maxStepNanos = maxStep.toNanos();
  }

  /**
   * Adds the time since the previous monotonic reading, up to {@code maxStep}, and returns the
   * remainder.
   */
  public Duration advanceTo(long nowNanos) {
    long stepNanos = started ? nowNanos - lastReadingNanos : 0;
    activeNanos += Math.min(stepNanos, maxStepNanos);
    started = true;
    lastReadingNanos = nowNanos;
    return Duration.ofNanos(Math.max(0, stepNanos - maxStepNanos));
  }

  public long getNanos() {
    return activeNanos;
  }

  public boolean hasElapsed(long startNanos, Duration duration) {
    return activeNanos - startNanos >= duration.toNanos();
  }
}
