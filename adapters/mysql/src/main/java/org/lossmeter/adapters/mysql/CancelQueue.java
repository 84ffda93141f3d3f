package org.lossmeter.adapters.mysql;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * Sends one worker's simultaneous cancels to a server over few connections. A caller that connects
 * also sends the cancels that were queued meanwhile. If it fails, their callers send them, because
 * a cancelled commit can be acknowledged and lost. Thread-safe.
 */
final class CancelQueue {
  private static final int MAX_CONNECTION_COUNT = 4;

  /** After this time, a handshake may be stuck on a link that has since healed. */
  private static final Duration HANDSHAKE_DELAY = Duration.ofMillis(250);

  /** The lock names of the sessions that no connection is cancelling. */
  private final Set<String> queuedLockNames = new LinkedHashSet<>();

  /** The lock names whose callers await the end of their cancel. */
  private final Set<String> pendingLockNames = new LinkedHashSet<>();

  private int connectionCount;
  private int handshakeCount;
  private long lastHandshakeNanos;

  /** Cancels the statement of {@code target}, which holds {@code lockName}, unless it closes. */
  void cancelStatement(Connection target, String lockName, SqlDialect.ConnectionSource source)
      throws SQLException {
    addRequest(lockName);
    try {
      if (acquireConnectionSlot(target, lockName)) {
        sendQueuedCancels(source, lockName);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted before the cancel of " + lockName, e);
    } finally {
      removeRequest(lockName);
    }
  }

  private synchronized void addRequest(String lockName) {
    pendingLockNames.add(lockName);
    queuedLockNames.add(lockName);
  }

  private synchronized void removeRequest(String lockName) {
    pendingLockNames.remove(lockName);
    queuedLockNames.remove(lockName);
  }

  /** Returns false if another caller has sent the cancel, or {@code target} has closed. */
  private synchronized boolean acquireConnectionSlot(Connection target, String lockName)
      throws SQLException, InterruptedException {
    while (pendingLockNames.contains(lockName) && !target.isClosed()) {
      long delayNanos =
          handshakeCount == 0
              ? 0
              : lastHandshakeNanos + HANDSHAKE_DELAY.toNanos() - System.nanoTime();
      if (delayNanos <= 0
          && queuedLockNames.contains(lockName)
          && connectionCount < MAX_CONNECTION_COUNT) {
        // No other connection may send it, as its reply would close this caller's socket.
        queuedLockNames.remove(lockName);
        connectionCount++;
        handshakeCount++;
        lastHandshakeNanos = System.nanoTime();
        return true;
      }
      TimeUnit.NANOSECONDS.timedWait(this, delayNanos > 0 ? delayNanos : HANDSHAKE_DELAY.toNanos());
    }
    return false;
  }

  /** The reply of the caller's own statement closes the socket, so its cancel is the last. */
  private void sendQueuedCancels(SqlDialect.ConnectionSource source, String ownLockName)
      throws SQLException {
    List<String> lockNames = new ArrayList<>();
    boolean sent = false;
    try (Connection connection = openConnection(source, lockNames)) {
      lockNames.add(ownLockName);
      killQueries(connection, lockNames);
      sent = true;
    } finally {
      releaseConnectionSlot(lockNames, sent);
    }
  }

  /** Moves the queued lock names to {@code lockNames} if it succeeds. */
  private Connection openConnection(SqlDialect.ConnectionSource source, List<String> lockNames)
      throws SQLException {
    Connection connection = null;
    try {
      connection = source.openConnection();
      return connection;
    } finally {
      synchronized (this) {
        handshakeCount--;
        if (connection != null) {
          lockNames.addAll(queuedLockNames);
          queuedLockNames.clear();
        }
        notifyAll();
      }
    }
  }

  private synchronized void releaseConnectionSlot(List<String> lockNames, boolean sent) {
    connectionCount--;
    if (sent) {
      lockNames.forEach(pendingLockNames::remove);
    } else {
      lockNames.stream().filter(pendingLockNames::contains).forEach(queuedLockNames::add);
    }
    notifyAll();
  }

  /** Takes two round trips, because the driver pipelines a batch. */
  private static void killQueries(Connection connection, List<String> lockNames)
      throws SQLException {
    String sql =
        lockNames.stream()
            .map(unused -> "IS_USED_LOCK(?)")
            .collect(Collectors.joining(", ", "SELECT CONCAT_WS(' ', ", ")"));
    String sessionIds = new SqlSession(connection).queryText(sql, lockNames.toArray());
    if (sessionIds.isEmpty()) {
      return;
    }
    try (Statement statement = connection.createStatement()) {
      for (String sessionId : sessionIds.split(" ", -1)) {
        statement.addBatch("KILL QUERY " + Long.parseLong(sessionId));
      }
      statement.executeBatch();
    }
  }
}
