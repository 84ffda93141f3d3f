package org.lossmeter.controller.async;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The time of every observation: milliseconds since the start of the load, and 0 before it. */
public final class LoadClock {
  private final Timers timers;
  private @Nullable Long originNanos;
  private boolean lateStart;

  public LoadClock(Timers timers) {
    this.timers = timers;
  }

  /** {@code elapsedMillis} is positive if an earlier controller started the load. */
  public void startAt(long elapsedMillis) {
    originNanos = timers.getNanos() - TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
  }

  public void markLateStart() {
    lateStart = true;
  }

  /** Returns whether a worker may have started the load well before this clock's origin. */
  public boolean hasLateStart() {
    return lateStart;
  }

  public long getMillis() {
    return originNanos == null ? 0 : TimeUnit.NANOSECONDS.toMillis(timers.getNanos() - originNanos);
  }

  public CompletableFuture<Void> awaitTime(long millis) {
    return timers.awaitDelay(Duration.ofMillis(millis - getMillis()));
  }
}
