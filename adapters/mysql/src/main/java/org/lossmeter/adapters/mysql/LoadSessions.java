package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Polling;

/**
 * Identifies an attempt's load sessions by named locks, so that no other session is ever killed.
 */
final class LoadSessions {
  /** How long no killed commit may end before the read goes on, with a connected replica. */
  private static final Duration SLOW_REPLICA_TIMEOUT = Duration.ofSeconds(15);

  /** The same without one. */
  private static final Duration MISSING_REPLICA_TIMEOUT = Duration.ofSeconds(2);

  /** How long a connection, which may be an administrator's, may take to name its account. */
  private static final Duration LOGIN_TIMEOUT = Duration.ofMillis(100);

  /** Keeps a reader of the variables from seeing a temporary value, such as the wait point. */
  static final String GET_VARIABLES_LOCK = "GET_LOCK('lossmeter.wait_point', 3)";

  static final String LOCK_WAIT_POINT = "DO " + GET_VARIABLES_LOCK;

  /** Tells the sessions of an attempt's load and polls from those of other clients. */
  static final String LOCK_ACTIVITY =
      "DO GET_LOCK(CONCAT('lossmeter.activity.', CONNECTION_ID()), 0)";

  /** The process list's condition for a session that has run {@link #LOCK_ACTIVITY}. */
  static final String HOLDS_ACTIVITY_LOCK = "IS_USED_LOCK(CONCAT('lossmeter.activity.', id)) = id";

  static final String UNLOCK_WAIT_POINT = "DO RELEASE_LOCK('lossmeter.wait_point')";

  /**
   * Under AFTER_COMMIT, each member of a killed leader's group waits for a replica itself, so the
   * order of the kills does not matter. The server completes this statement even without its
   * client.
   */
  private static final String MARIADB_KILL_SQL =
      """
      BEGIN NOT ATOMIC
        %2$s;
        IF @@GLOBAL.rpl_semi_sync_master_wait_point = 'AFTER_SYNC' THEN
          SET GLOBAL rpl_semi_sync_master_wait_point = 'AFTER_COMMIT';
          KILL CONNECTION USER %1$s;
          SET GLOBAL rpl_semi_sync_master_wait_point = 'AFTER_SYNC';
        ELSE
          KILL CONNECTION USER %1$s;
        END IF;
        %3$s;
      END\
      """
          .formatted(NodeSchema.LOAD_USER, LOCK_WAIT_POINT, UNLOCK_WAIT_POINT);

  private LoadSessions() {}

  /** Returns the statement that makes a session the marker of a run on {@code machineTag}. */
  static String formatRunLocks(String machineTag) {
    return "DO GET_LOCK(CONCAT('lossmeter.run.', CONNECTION_ID()), 0), GET_LOCK(CONCAT('lossmeter.run.%s.', CONNECTION_ID()), 0)"
        .formatted(machineTag);
  }

  /** Returns the process list's condition for the marker of another machine. */
  static String formatOtherRunCondition(String machineTag) {
    return "IS_USED_LOCK(CONCAT('lossmeter.run.', id)) = id AND IS_FREE_LOCK(CONCAT('lossmeter.run.%s.', id))"
        .formatted(machineTag);
  }

  static void registerSession(SqlSession session, ProbeTable table) throws SQLException {
    if (!session
        .queryText("SELECT GET_LOCK(CONCAT(?, '.', CONNECTION_ID()), 0)", table.name())
        .equals("1")) {
      throw new SQLException("cannot take the load session's lock for " + table.name());
    }
    session.executeStatement(LOCK_ACTIVITY);
  }

  /**
   * Returns once every load session has ended or is blocked behind a commit that waits for a
   * replica. MySQL does not interrupt that wait. Such a commit is in the binary log only, and was
   * never acknowledged.
   */
  static void endSessions(SqlSession session, ProbeTable table, Duration timeout)
      throws SQLException {
    Polling.awaitCondition(
        "the end of the load sessions",
        timeout,
        SQLTimeoutException::new,
        () -> {
          int sessionCount = killLoadSessions(session, table);
          if (sessionCount == 0) {
            return true;
          }
          Duration progressTimeout =
              SemiSyncStatus.queryStatus(session).replicaCount() > 0
                  ? SLOW_REPLICA_TIMEOUT
                  : MISSING_REPLICA_TIMEOUT;
          return !Polling.waitUntil(
                  progressTimeout, () -> killLoadSessions(session, table) < sessionCount)
              && SemiSyncStatus.queryStatus(session).waitingSessionCount() > 0;
        });
  }

  private static int killLoadSessions(SqlSession session, ProbeTable table) throws SQLException {
    return killSessions(session, "IS_USED_LOCK(CONCAT(?, '.', id)) = id", table.name());
  }

  /**
   * Closes every connection of a started server's load account, registered or not, and thereby
   * acknowledges no commit that waits for a replica.
   */
  static void closeAccountConnections(SqlSession session, Flavor flavor) throws SQLException {
    if (flavor instanceof MariadbFlavor) {
      session.executeStatement(MARIADB_KILL_SQL);
    } else {
      killSessions(session, "user = ?", NodeSchema.LOAD_USER);
    }
  }

  /** Returns once each present connection has named its account, or is closed. */
  static void closePendingLogins(SqlSession session) throws SQLException {
    String sql =
        "SELECT id AS session_id FROM information_schema.processlist WHERE user = 'unauthenticated user'";
    List<SqlRow> pendingLogins = new ArrayList<>(session.queryRows(sql));
    Polling.waitUntil(
        LOGIN_TIMEOUT,
        () -> {
          pendingLogins.retainAll(session.queryRows(sql));
          return pendingLogins.isEmpty();
        });
    for (SqlRow login : pendingLogins) {
      killSession(session, login.getLong("session_id"));
    }
  }

  /**
   * Waits for the end of the statements that the load account is running now. A statement's start
   * holds a unique identity.
   */
  static void awaitRunningStatements(SqlSession session, Duration timeout) throws SQLException {
    String sql =
        "SELECT id, LEFT(info, 200) FROM information_schema.processlist WHERE user = ? AND (info LIKE 'INSERT%' OR info LIKE 'COMMIT%')";
    List<SqlRow> running = session.queryRows(sql, NodeSchema.LOAD_USER);
    Polling.awaitCondition(
        "the running commits",
        timeout,
        SQLTimeoutException::new,
        () -> Collections.disjoint(running, session.queryRows(sql, NodeSchema.LOAD_USER)));
  }

  /**
   * Lists the sessions that wait for a replica last. Under AFTER_SYNC, one session waits for its
   * whole commit group, and killing it acknowledges the commits of those that are still connected.
   */
  private static List<SqlRow> querySessions(SqlSession session, String condition, String parameter)
      throws SQLException {
    return session.queryRows(
        "SELECT id AS session_id FROM information_schema.processlist WHERE "
            + condition
            + " ORDER BY state LIKE '%semi-sync ACK%'",
        parameter);
  }

  /** Returns the number of sessions that met {@code condition}. */
  private static int killSessions(SqlSession session, String condition, String parameter)
      throws SQLException {
    List<SqlRow> loadSessions = querySessions(session, condition, parameter);
    for (SqlRow loadSession : loadSessions) {
      killSession(session, loadSession.getLong("session_id"));
    }
    return loadSessions.size();
  }

  static void killSession(SqlSession session, long sessionId) throws SQLException {
    try {
      session.executeStatement("KILL CONNECTION ?", sessionId);
    } catch (SQLException e) {
      if (e.getErrorCode() != MysqlErrors.NO_SUCH_THREAD) {
        throw e;
      }
    }
  }
}
