package org.lossmeter.load.worker;

import java.util.function.LongSupplier;

/**
 * Runs at most one tick per interval. After a delay, a fixed-rate timer fires once for each
 * interval that it missed.
 */
final class TickFilter implements Runnable {
  private final Runnable tick;
  private final LongSupplier elapsedNanos;
  private final long intervalNanos;
  private long lastIntervalIndex = -1;

  TickFilter(Runnable tick, LongSupplier elapsedNanos, long intervalNanos) {
    this.tick = tick;
    this.elapsedNanos = elapsedNanos;
    this.intervalNanos = intervalNanos;
  }

  @Override
  public void run() {
    long intervalIndex = elapsedNanos.getAsLong() / intervalNanos;
    if (intervalIndex > lastIntervalIndex) {
      lastIntervalIndex = intervalIndex;
      tick.run();
    }
  }
}
