package org.lossmeter.coordinator.campaign;

/**
 * Lowers the number of concurrent attempts while they fail to offer their load. Reservations alone
 * cannot prevent that on slow cores or beside other programs. Not thread-safe.
 */
final class ConcurrencyLimit {
  private static final double INCREASE_PER_SUCCESS = 1.0 / 8;

  private final int maxLimit;
  private double limit;
  private int peakAttemptCount;

  ConcurrencyLimit(int maxLimit) {
    this.maxLimit = maxLimit;
    this.limit = maxLimit;
  }

  int getLimit() {
    return (int) limit;
  }

  /** {@code attemptCount} is the number of running attempts, including the one that has ended. */
  void recordCompletion(int attemptCount, boolean underLoad) {
    peakAttemptCount = Math.max(peakAttemptCount, attemptCount);
    limit =
        underLoad
            ? Math.max(1, Math.min(limit, peakAttemptCount) - 1)
            : Math.min(maxLimit, limit + INCREASE_PER_SUCCESS);
  }
}
