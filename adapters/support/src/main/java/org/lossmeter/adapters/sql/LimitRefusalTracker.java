package org.lossmeter.adapters.sql;

import java.sql.SQLException;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ConnectionLimitException;

/**
 * Decides whether one node's refusals at its own connection limit kept a worker from a primary. A
 * simultaneous reconnect can reach the limit for a moment, which hides no ack. Thread-safe.
 */
final class LimitRefusalTracker {
  static final long MAX_REFUSAL_NANOS = 500_000_000;

  private final Predicate<SQLException> limitError;
  private final LongSupplier clockNanos;
  private boolean primary;
  private boolean replica;

  /** The time of the first refusal since the node last reported its role. */
  private @Nullable Long firstRefusalNanos;

  LimitRefusalTracker(Predicate<SQLException> limitError, LongSupplier clockNanos) {
    this.limitError = limitError;
    this.clockNanos = clockNanos;
  }

  /** Returns whether the node's last reported role was not the primary's. */
  synchronized boolean isReplica() {
    return replica;
  }

  /** Throws if the node was demoted while it refused connections. */
  synchronized void recordRole(boolean isPrimary) throws ConnectionLimitException {
    primary = isPrimary;
    replica = !isPrimary;
    if (isPrimary) {
      firstRefusalNanos = null;
    }
    reportPendingRefusal();
  }

  /** Throws if a primary's refusals exceed {@link #MAX_REFUSAL_NANOS}, or end with its failure. */
  synchronized void recordConnectFailure(SQLException error) throws ConnectionLimitException {
    if (!primary || !limitError.test(error)) {
      reportPendingRefusal();
    } else if (firstRefusalNanos == null) {
      firstRefusalNanos = clockNanos.getAsLong();
    } else if (clockNanos.getAsLong() - firstRefusalNanos > MAX_REFUSAL_NANOS) {
      throw new ConnectionLimitException(String.valueOf(error.getMessage()));
    }
  }

  private void reportPendingRefusal() throws ConnectionLimitException {
    if (firstRefusalNanos != null) {
      firstRefusalNanos = null;
      throw new ConnectionLimitException(
          "the primary was at a connection limit until its role ended");
    }
  }
}
