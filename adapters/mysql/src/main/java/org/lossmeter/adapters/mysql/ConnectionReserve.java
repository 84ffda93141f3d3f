package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import org.lossmeter.adapter.ConnectionLimitException;
import org.lossmeter.adapter.ConnectionThrottleException;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.LoadSettings;

/**
 * Keeps reconnecting clients from exhausting a server's connections. A commit that waits for a
 * replica keeps its session after the client has closed, and the replica needs a connection too.
 */
final class ConnectionReserve {
  /** For replicas, applications, the failover tool and the read. */
  private static final int RESERVED_CONNECTION_COUNT = 20;

  /** Kept from simultaneous reconnects, and then admitted at one per {@code load.timeout}. */
  private static final int THROTTLED_CONNECTION_COUNT = 20;

  /** How long the refused sessions of a simultaneous reconnect may take to close. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(500);

  private static final String SESSION_QUERY =
      MysqlDialect.BIG_SELECT_PREFIX
          + """
          SELECT COUNT(*) AS account_count,
            COUNT(IF(IS_USED_LOCK(CONCAT(?, '.', id)) = id, 1, NULL)) AS load_count,
            COUNT(IF(command <> 'Sleep' AND time > 1, 1, NULL)) AS blocked_count,
            @@max_connections AS server_limit, @@max_user_connections AS account_limit
          FROM information_schema.processlist WHERE user = SUBSTRING_INDEX(USER(), '@', 1)
          """;

  private ConnectionReserve() {}

  /**
   * Throws if the unregistered {@code session} must close. It never does while the server can
   * acknowledge a commit without a replica.
   *
   * @return whether the clients must reconnect one at a time
   * @throws ConnectionLimitException if no further commit can be sent, which rules out zero_loss
   */
  static boolean admitSession(SqlSession session, ProbeTable table, LoadSettings load)
      throws SQLException, IOException {
    if (!querySemiSyncStatus(session).hasWaitingCommit()) {
      return false;
    }
    int connectionCount = load.clients() / load.clientsPerConnection();
    SqlRow sessions = session.queryRow(SESSION_QUERY, table.name());
    if (sessions.getLong("load_count") < connectionCount) {
      // After MariaDB's cancels, fewer sessions remain than the throttle needs, and all clients
      // reconnect.
      return sessions.getLong("blocked_count") > 0
          && countSpareConnections(session, sessions, connectionCount) < connectionCount;
    }
    long spareCount = countSpareConnections(session, sessions, connectionCount);
    if (spareCount >= connectionCount + THROTTLED_CONNECTION_COUNT) {
      return false;
    }
    String message =
        "abandoned commits that wait for a replica have nearly exhausted max_connections or max_user_connections";
    if (!acquireIntervalLock(session, table, load)) {
      throw new ConnectionThrottleException(message);
    }
    if (spareCount < 0
        && sessions.getLong("blocked_count") > 0
        && !awaitSpareConnection(session, table, connectionCount)) {
      throw new ConnectionLimitException(message);
    }
    return true;
  }

  /** Also returns false if the waiting commits ended meanwhile, because no client observed how. */
  private static boolean awaitSpareConnection(
      SqlSession session, ProbeTable table, int connectionCount) throws SQLException {
    return Polling.waitUntil(
            CLOSE_TIMEOUT,
            () -> {
              SqlRow sessions = session.queryRow(SESSION_QUERY, table.name());
              return countSpareConnections(session, sessions, connectionCount) >= 0;
            })
        && querySemiSyncStatus(session).hasWaitingCommit();
  }

  /** Returns the free connections beyond the reserve, which is negative within it. */
  private static long countSpareConnections(
      SqlSession session, SqlRow sessions, int connectionCount) throws SQLException {
    long spareCount =
        sessions.getLong("server_limit") - countConnections(session) - RESERVED_CONNECTION_COUNT;
    long accountLimit = sessions.getLong("account_limit");
    if (accountLimit == 0) {
      return spareCount;
    }
    // No replica or application depends on the account's limit.
    long reservedCount =
        Math.min(RESERVED_CONNECTION_COUNT, Math.max(1, (accountLimit - connectionCount) / 2));
    return Math.min(spareCount, accountLimit - sessions.getLong("account_count") - reservedCount);
  }

  /** A load session has the server's {@code max_join_size}, which may reject these queries. */
  private static SemiSyncStatus querySemiSyncStatus(SqlSession session) throws SQLException {
    String previous = session.queryText("SELECT @@SESSION.sql_big_selects + 0");
    session.executeStatement("SET SESSION sql_big_selects = 1");
    SemiSyncStatus status = SemiSyncStatus.queryStatus(session);
    session.executeStatement("SET SESSION sql_big_selects = " + previous);
    return status;
  }

  /** Returns the number of connections of all accounts. */
  static long countConnections(SqlSession session) throws SQLException {
    return session
        .queryRow(MysqlDialect.BIG_SELECT_PREFIX + "SHOW GLOBAL STATUS LIKE 'Threads_connected'")
        .getLong("Value");
  }

  /**
   * Succeeds for one session per {@code load.timeout}. Disabling semi-sync acknowledges the waiting
   * commits, which only a connected client can observe.
   */
  private static boolean acquireIntervalLock(
      SqlSession session, ProbeTable table, LoadSettings load) throws SQLException {
    return session
        .queryText(
            "SELECT GET_LOCK(CONCAT(?, '.interval.', UNIX_TIMESTAMP(NOW(3)) * 1000 DIV ?), 0)",
            table.name(),
            load.timeout().toMillis())
        .equals("1");
  }
}
