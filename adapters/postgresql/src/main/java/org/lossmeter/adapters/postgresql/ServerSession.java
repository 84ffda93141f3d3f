package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.TermRecord;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;

/** The administrative operations on one server. Not thread-safe. */
record ServerSession(SqlSession session, Duration timeout) {
  private static final String APPLY_DELAY = "recovery_min_apply_delay";

  /** A term and a role are stored as a parameter, since a standby has no writable table. */
  TermRecord queryRole() throws SQLException, IOException {
    return TermRecord.parseJson(queryParameter(ServerParameters.TERM_RECORD));
  }

  void storeRole(TermRecord role) throws SQLException {
    storeParameter(ServerParameters.TERM_RECORD, role.formatJson());
  }

  String queryParameter(String name) throws SQLException {
    return session.queryText("SELECT current_setting(?)", name);
  }

  /** Durably sets a parameter, and requests a reload. */
  void requestParameter(String name, String value) throws SQLException {
    DelegatedCommands.alterSystem(session, name, value);
    reloadConfiguration();
  }

  /** Durably sets a parameter, and waits until the server has reloaded its configuration. */
  void storeParameter(String name, String value) throws SQLException {
    requestParameter(name, value);
    Polling.awaitCondition(
        "the reload of " + name,
        timeout,
        SQLTimeoutException::new,
        () -> queryParameter(name).equals(value));
  }

  /**
   * Excludes other role changes until this session ends. The server ends a session whose client is
   * cut off, so that neither its lock nor a statement held in a stalled link can outlast it.
   */
  void lockRole() throws SQLException {
    session.executeStatement("SET idle_session_timeout = " + timeout.dividedBy(2).toMillis());
    session.executeStatement("SELECT pg_advisory_lock(0)");
  }

  /**
   * Waits until a standby without {@code primary_conninfo} has no receiver and no WAL left. The
   * startup process stops the receiver only at the end of its backlog, and a restarted standby
   * knows how much WAL it holds only after replaying it.
   */
  void awaitEndOfWal() throws SQLException, IOException {
    runWithoutApplyDelay(
        unused -> {
          awaitQuery(
              "the end of the received WAL",
              """
              SELECT 1 FROM pg_stat_activity
              WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'
                AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walreceiver')
              """);
          return true;
        });
  }

  /**
   * Runs {@code wait} while a delayed standby replays its backlog, without which it would neither
   * leave its primary nor follow another. It also completes a call that was interrupted.
   */
  <T> T runWithoutApplyDelay(SqlSessionPool.Query<T> wait) throws SQLException, IOException {
    SqlRow delay =
        session.queryRow("SELECT setting, sourcefile FROM pg_settings WHERE name = ?", APPLY_DELAY);
    boolean delayed = delay.getLong("setting") > 0;
    boolean altered = delay.getText("sourcefile").endsWith("postgresql.auto.conf");
    if (delayed) {
      requestParameter(APPLY_DELAY, "0");
    }
    try {
      return wait.runQuery(session);
    } finally {
      if (delayed && altered) {
        requestParameter(APPLY_DELAY, delay.getText("setting"));
      } else if (delayed || altered) {
        DelegatedCommands.alterSystem(session, APPLY_DELAY, null);
        reloadConfiguration();
      }
    }
  }

  boolean isDelayedStandby() throws SQLException {
    return !session
        .queryRows("SELECT 1 WHERE pg_is_in_recovery() AND current_setting(?) <> '0'", APPLY_DELAY)
        .isEmpty();
  }

  /**
   * Returns whether this standby streams the timeline of {@code target} and has replayed up to it.
   */
  boolean hasReplayed(Position target) throws SQLException {
    return !session
        .queryRows(
            "SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming' AND received_tli = ? AND pg_last_wal_replay_lsn() - '0/0' >= ?",
            target.term(),
            target.offset())
        .isEmpty();
  }

  /** Also ends a standby's wait for {@code wal_retrieve_retry_interval}. */
  void reloadConfiguration() throws SQLException {
    session.executeStatement("SELECT pg_reload_conf()");
  }

  void finishRecovery() throws SQLException {
    session.executeStatement("SELECT pg_promote(false) WHERE pg_is_in_recovery()");
    awaitQuery("the promotion", "SELECT 1 WHERE NOT pg_is_in_recovery()");
  }

  /**
   * Terminates rather than cancels: a cancelled wait for a standby would acknowledge the commit.
   */
  void endLoadSessions(AttemptPlan plan) throws SQLException {
    Polling.awaitCondition(
        "the load sessions to end",
        timeout,
        SQLTimeoutException::new,
        () ->
            session
                .queryRows(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = ?",
                    PostgresqlConnector.formatLoadName(plan))
                .isEmpty());
  }

  /**
   * Terminates the role's present sessions, except the administration's. A statement that began
   * before a reload, and a transaction that has written, can commit despite the {@link WriteFence}.
   */
  void endClientSessions() throws SQLException {
    String processIds =
        session.queryText(
            """
            SELECT coalesce(array_agg(pid), '{}')::text FROM pg_stat_activity
            WHERE backend_type = 'client backend' AND usename = current_user
              AND (application_name <> current_setting('application_name') OR backend_xid IS NOT NULL)
            """);
    Polling.awaitCondition(
        "the client sessions to end",
        timeout,
        SQLTimeoutException::new,
        () ->
            session
                .queryRows(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ANY (?::int[])",
                    processIds)
                .isEmpty());
  }

  private void awaitQuery(String description, String sql) throws SQLException {
    Polling.awaitCondition(
        description, timeout, SQLTimeoutException::new, () -> !session.queryRows(sql).isEmpty());
  }
}
