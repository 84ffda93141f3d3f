package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;

/**
 * Limits one process's handshakes that a server may count toward {@code max_connect_errors}, at
 * which it blocks the host: the pending ones, and those that failed since the last success. A
 * paused node or a slow link can make all pending ones fail at once. At the limit, callers wait for
 * probe connections, which stay open until the server answers. Thread-safe.
 */
final class HandshakeLimiter {
  static final Duration PROBE_TIMEOUT = Duration.ofMinutes(2);

  /** Ends a probe of an unreachable server, which counts no handshake. */
  private static final Duration TCP_CONNECT_TIMEOUT = Duration.ofMillis(500);

  /** Bounds the threads of callers whose clients have already timed out. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** A server that returns may answer only new connections, as after its host's reset. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final SqlSessionPool.Query<Boolean> blockingQuery;
  private final Set<Long> pendingIds = new HashSet<>();
  private long lastId;
  private int failureCount;
  private boolean mayBlock = true;
  private long nextProbeNanos = System.nanoTime();
  private boolean probeRunning;

  /** Whether a probe has gone unanswered for its interval since the last answer. */
  private boolean serverWasSilent;

  /**
   * {@code blockingQuery} runs on each probe, and returns whether the server can block the host.
   */
  HandshakeLimiter(SqlSessionPool.Query<Boolean> blockingQuery) {
    this.blockingQuery = blockingQuery;
  }

  /**
   * Runs {@code handshake} within the limit. {@code probe} must bypass link faults, and have the
   * timeout {@link #PROBE_TIMEOUT}.
   */
  Connection openConnection(
      int limit,
      Duration timeout,
      SqlDialect.ConnectionSource probe,
      SqlDialect.ConnectionSource handshake)
      throws SQLException {
    long id = startHandshake(limit, timeout, probe);
    boolean succeeded = false;
    try {
      Connection connection = handshake.openConnection();
      succeeded = true;
      return connection;
    } finally {
      endHandshake(id, succeeded);
    }
  }

  /** Returns the ID of the handshake. */
  synchronized long startHandshake(int limit, Duration timeout, SqlDialect.ConnectionSource probe)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + Math.min(timeout.toNanos(), MAX_WAIT.toNanos());
    while (pendingIds.size() + failureCount >= limit) {
      long nowNanos = System.nanoTime();
      if (nowNanos - nextProbeNanos >= 0) {
        serverWasSilent |= probeRunning;
        probeRunning = true;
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
    pendingIds.add(++lastId);
    return lastId;
  }

  synchronized void endHandshake(long id, boolean succeeded) {
    boolean pending = pendingIds.remove(id);
    if (succeeded) {
      resetCount(/* includePending= */ !mayBlock);
    } else if (pending) {
      failureCount++;
    }
  }

  private synchronized void resetCount(boolean includePending) {
    failureCount = 0;
    if (includePending) {
      pendingIds.clear();
    }
    notifyAll();
  }

  private void runProbe(SqlDialect.ConnectionSource probe) {
    AbortiveSocket socket = new AbortiveSocket(TCP_CONNECT_TIMEOUT);
    try (Connection connection = socket.openConnection(probe)) {
      boolean blocking = blockingQuery.runQuery(new SqlSession(connection));
      synchronized (this) {
        mayBlock = blocking;
      }
    } catch (SQLException | IOException e) {
      // The callers' own connections report any other failure.
      if (socket.isConnected() && e.getCause() instanceof SocketTimeoutException) {
        return;
      }
    }
    endProbe(socket.isConnected());
  }

  /**
   * A server that was unreachable or silent may never answer the pending handshakes. One that
   * answers at once still has them, and counts each that then times out on its link.
   */
  private synchronized void endProbe(boolean connected) {
    boolean includePending = !mayBlock || !connected || serverWasSilent;
    if (includePending || failureCount > 0) {
      nextProbeNanos = System.nanoTime();
    }
    probeRunning = false;
    serverWasSilent = false;
    resetCount(includePending);
  }
}
