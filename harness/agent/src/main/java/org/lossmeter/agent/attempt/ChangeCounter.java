package org.lossmeter.agent.attempt;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Counts the changes of an attempt, so that a caller can wait for the next one. Thread-safe. */
final class ChangeCounter {
  private static final long MAX_WAIT_SECONDS = 1;

  private long changeCount;
  private CompletableFuture<Long> nextChange = new CompletableFuture<>();

  synchronized void recordChange() {
    nextChange.complete(++changeCount);
  }

  /** Completes with the count once it differs from {@code knownCount}, or after a second. */
  synchronized CompletableFuture<Long> awaitChange(long knownCount) {
    if (knownCount != changeCount) {
      return CompletableFuture.completedFuture(changeCount);
    }
    if (nextChange.isDone()) {
      nextChange = new CompletableFuture<>();
    }
    return nextChange.completeOnTimeout(knownCount, MAX_WAIT_SECONDS, TimeUnit.SECONDS).copy();
  }
}
