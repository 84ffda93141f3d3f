package org.lossmeter.agent.attempt;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.process.BlockingTasks;

/**
 * Runs a blocking operation on another thread, and times how long it has not succeeded.
 * Thread-safe.
 */
final class BackgroundCheck {
  private final BlockingTasks.Task operation;
  private final LongSupplier nanoClock;
  private CompletableFuture<Void> latestRun = CompletableFuture.completedFuture(null);
  private boolean succeededOnce;

  /** The start of the first run since the last success. */
  private @Nullable Long startNanos;

  BackgroundCheck(BlockingTasks.Task operation, LongSupplier nanoClock) {
    this.operation = operation;
    this.nanoClock = nanoClock;
  }

  /** Starts a run, unless one is pending. The result completes normally when that run ends. */
  synchronized CompletableFuture<Void> startRun() {
    if (latestRun.isDone()) {
      if (startNanos == null) {
        startNanos = nanoClock.getAsLong();
      }
      latestRun =
          BlockingTasks.runAsync(operation)
              .thenRun(this::recordSuccess)
              .exceptionally(failure -> null);
    }
    return latestRun.copy();
  }

  synchronized boolean hasSucceeded() {
    return succeededOnce;
  }

  /** Returns how long the runs have been pending or failing. */
  synchronized Duration measureOutage() {
    return startNanos == null
        ? Duration.ZERO
        : Duration.ofNanos(nanoClock.getAsLong() - startNanos);
  }

  private synchronized void recordSuccess() {
    succeededOnce = true;
    startNanos = null;
  }
}
