package org.lossmeter.coordinator.fleet;

import java.util.concurrent.TimeUnit;

/**
 * Limits operations that each take about 10 ms of CPU time, so that a large inventory needs less
 * than one core. A small one never waits. See journal/fleet-scale.md. Thread-safe.
 */
final class RateLimiter {
  private static final int BURST_COUNT = 20;
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 40;

  private long lastPermitNanos;

  RateLimiter(long nowNanos) {
    lastPermitNanos = nowNanos - BURST_COUNT * INTERVAL_NANOS;
  }

  void awaitPermit() throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reservePermit(System.nanoTime()));
  }

  /** Returns the nanoseconds from {@code nowNanos} until the reserved permit is valid. */
  synchronized long reservePermit(long nowNanos) {
    long delayNanos =
        Math.max(lastPermitNanos - nowNanos, -BURST_COUNT * INTERVAL_NANOS) + INTERVAL_NANOS;
    lastPermitNanos = nowNanos + delayNanos;
    return Math.max(0, delayNanos);
  }
}
