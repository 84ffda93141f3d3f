package org.lossmeter.control;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.lossmeter.common.Durations;

/** Limits the time that an operation of unknown length may spend without progress. */
final class ProgressTimeout {
  private static final int POLLS_PER_TIMEOUT = 20;

  private ProgressTimeout() {}

  /**
   * Blocks until {@code result} completes. A failed or missing reply of {@code counter} is no
   * progress.
   */
  static <T> T awaitResult(
      CompletableFuture<T> result, Supplier<CompletableFuture<Long>> counter, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    AtomicLong latestCount = new AtomicLong();
    long previousCount = 0;
    int idlePollCount = 0;
    while (idlePollCount < POLLS_PER_TIMEOUT) {
      try {
        return result.get(timeout.toNanos() / POLLS_PER_TIMEOUT, TimeUnit.NANOSECONDS);
      } catch (TimeoutException pending) {
        counter.get().thenAccept(latestCount::set);
        long count = latestCount.get();
        idlePollCount = count == previousCount ? idlePollCount + 1 : 0;
        previousCount = count;
      }
    }
    throw new TimeoutException("no progress within " + Durations.format(timeout));
  }
}
