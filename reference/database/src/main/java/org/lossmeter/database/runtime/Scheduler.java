package org.lossmeter.database.runtime;

import java.io.IOException;

/** The clock and the threads of one node. */
public interface Scheduler {
  /** Returns monotonic time in nanoseconds. */
  long getNanoTime();

  /** Runs {@code task} on the node's thread, never before this method returns. */
  void scheduleTask(long delayNanos, IoTask task);

  /**
   * Executes the requests of the clients that are read only before a group commit. Any command may
   * run in this call. Returns whether a client relies on another call, or on {@link
   * #releaseWriters}.
   */
  default boolean pollWriters() throws IOException {
    return false;
  }

  /** Has those clients read again as soon as their requests arrive. */
  default void releaseWriters() {}

  BackgroundWorker createWorker(String name);
}
