package org.lossmeter.controller.port;

import java.time.Duration;

/** The controller's monotonic clock and timers. */
public interface Scheduler {
  long getNanos();

  /** Runs {@code task} on the controller's thread after {@code delay}, never within this call. */
  void scheduleTask(Duration delay, Runnable task);
}
