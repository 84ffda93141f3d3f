package org.lossmeter.database.runtime;

/** The clock and the threads of one node. */
public interface Scheduler {
  /** Returns monotonic time in nanoseconds. */
  long getNanoTime();

  /** Runs {@code task} on the node's thread, never before this method returns. */
  void scheduleTask(long delayNanos, IoTask task);

  BackgroundWorker createWorker(String name);
}
