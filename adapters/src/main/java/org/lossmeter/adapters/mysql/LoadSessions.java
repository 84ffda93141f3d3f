package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.List;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.transport.Polling;

/**
 * Identifies an attempt's load sessions by named locks, so that no other session is ever killed.
 */
final class LoadSessions {
  private static final int ER_NO_SUCH_THREAD = 1094;

  private LoadSessions() {}

  static void registerSession(SqlSession session, ProbeTable table) throws SQLException {
    if (!session
        .queryText("SELECT GET_LOCK(CONCAT(?, '.', CONNECTION_ID()), 0)", table.name())
        .equals("1")) {
      throw new SQLException("cannot take the load session's lock for " + table.name());
    }
  }

  /** Returns once no load session is left that could still commit. */
  static void endSessions(SqlSession session, ProbeTable table, Duration timeout)
      throws SQLException {
    Polling.awaitCondition(
        "the end of the load sessions",
        timeout,
        SQLTimeoutException::new,
        () -> {
          List<SqlRow> loadSessions =
              session.queryRows(
                  "SELECT id AS session_id FROM information_schema.processlist WHERE IS_USED_LOCK(CONCAT(?, '.', id)) = id",
                  table.name());
          for (SqlRow loadSession : loadSessions) {
            killSession(session, loadSession.getLong("session_id"));
          }
          return loadSessions.isEmpty();
        });
  }

  private static void killSession(SqlSession session, long sessionId) throws SQLException {
    try {
      session.executeStatement("KILL CONNECTION ?", sessionId);
    } catch (SQLException e) {
      if (e.getErrorCode() != ER_NO_SUCH_THREAD) {
        throw e;
      }
    }
  }
}
