package org.lossmeter.common;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Waits for conditions that nothing signals. The interval between checks doubles up to 20 ms. */
public final class Polling {
  private static final long MAX_INTERVAL_NANOS = 20_000_000;

  private Polling() {}

  /** A check that may perform I/O. */
  public interface Condition<E extends Exception> {
    boolean isMet() throws E;
  }

  /**
   * Returns whether {@code condition} was met within {@code timeout}. An interrupt ends the wait
   * like the timeout, and stays set.
   */
  public static <E extends Exception> boolean waitUntil(Duration timeout, Condition<E> condition)
      throws E {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      long waitedNanos = System.nanoTime() - startNanos;
      if (waitedNanos > timeout.toNanos() || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(Math.min(waitedNanos, MAX_INTERVAL_NANOS));
    }
    return true;
  }

  /**
   * Like {@link #waitUntil}, but throws an exception that names {@code description} instead of
   * returning false.
   */
  public static <E extends Exception> void awaitCondition(
      String description,
      Duration timeout,
      Function<String, E> exceptionFactory,
      Condition<E> condition)
      throws E {
    if (!waitUntil(timeout, condition)) {
      throw exceptionFactory.apply(
          "timed out after " + Durations.format(timeout) + " waiting for " + description);
    }
  }
}
