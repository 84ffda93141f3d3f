package org.lossmeter.adapters.mysql;

import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.lossmeter.adapters.sql.SqlDialect;

/**
 * Limits one process's handshakes with a server that accepts connections but does not answer. Once
 * it resumes, the server counts each abandoned one, and blocks the host at {@code
 * max_connect_errors}. At the limit, callers therefore wait for probe connections, which stay open
 * until the server answers. Thread-safe.
 */
final class HandshakeLimiter {
  static final Duration PROBE_TIMEOUT = Duration.ofMinutes(2);

  /** Ends a probe of an unreachable server, which counts no handshake. */
  private static final Duration TCP_CONNECT_TIMEOUT = Duration.ofMillis(500);

  /** Bounds the threads of callers whose clients have already timed out. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** A server that returns may answer only new connections, as after its host's reset. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private int unansweredCount;
  private long nextProbeNanos = System.nanoTime();

  /** {@code probe} must bypass link faults, and have the timeout {@link #PROBE_TIMEOUT}. */
  synchronized void startHandshake(int limit, Duration timeout, SqlDialect.ConnectionSource probe)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + Math.min(timeout.toNanos(), MAX_WAIT.toNanos());
    while (unansweredCount >= limit) {
      long nowNanos = System.nanoTime();
      if (nowNanos - nextProbeNanos >= 0) {
        Thread thread = new Thread(() -> runProbe(probe), "mysql-handshake-probe");
        thread.setDaemon(true);
        thread.start();
        nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos();
      }
      long remainingNanos = deadlineNanos - nowNanos;
      if (remainingNanos <= 0) {
        throw new SQLTimeoutException("the server has answered none of " + limit + " handshakes");
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, Math.min(remainingNanos, nextProbeNanos - nowNanos));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SQLException("interrupted before the handshake", e);
      }
    }
    unansweredCount++;
  }

  synchronized void resetCount() {
    unansweredCount = 0;
    notifyAll();
  }

  private void runProbe(SqlDialect.ConnectionSource probe) {
    AbortiveSocket socket = new AbortiveSocket(TCP_CONNECT_TIMEOUT);
    try {
      socket.openConnection(probe).close();
    } catch (SQLException e) {
      // The callers' own connections report any other failure.
      if (socket.isConnected() && e.getCause() instanceof SocketTimeoutException) {
        return;
      }
    }
    synchronized (this) {
      nextProbeNanos = System.nanoTime();
      resetCount();
    }
  }
}
