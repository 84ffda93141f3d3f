package org.lossmeter.controller.port;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The controller's monotonic clock and timers. */
public interface Scheduler {
  long getNanos();

  /** Runs {@code task} on the controller's thread after {@code delay}, never within this call. */
  void scheduleTask(Duration delay, Runnable task);

  /** Like {@link #scheduleTask}, but {@code task} may be cancelled once {@code result} is done. */
  default void scheduleTimeout(Duration timeout, Runnable task, CompletableFuture<?> result) {
    scheduleTask(timeout, task);
  }
}
