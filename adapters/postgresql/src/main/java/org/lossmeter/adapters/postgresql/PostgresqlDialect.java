package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.lossmeter.adapter.ConnectionLimitException;
import org.lossmeter.adapter.ConnectionThrottleException;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.TermRecord;
import org.lossmeter.adapters.sql.WireFormat;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.WorkloadType;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PSQLException;

/**
 * PostgreSQL's write path. A commit whose wait for a standby is cancelled succeeds with a warning.
 * It counts as acknowledged, because that is how an application sees it.
 */
final class PostgresqlDialect implements SqlDialect {
  /** With {@code load.retries}, identifies the server process that inserted a row. */
  static final String ORIGIN_COLUMN = "probe_origin";

  private static final String SERVER_IDENTITY =
      "extract(epoch FROM pg_postmaster_start_time())::text";
  private static final String READ_ONLY_SQL_STATE = "25006";
  private static final String UNIQUE_VIOLATION_SQL_STATE = "23505";
  private static final String TOO_MANY_CONNECTIONS_SQL_STATE = "53300";
  private static final String INVALID_PARAMETER_SQL_STATE = "22023";

  /** How long abandoned lock waiters may take to exit. */
  private static final Duration EXIT_TIMEOUT = Duration.ofMillis(500);

  /** For the read, the status queries and the failover tool. */
  private static final int RESERVED_CONNECTION_COUNT = 20;

  /** The parameter is the age in ms from which a waiting commit counts as stalled. */
  private static final String EXHAUSTION_QUERY =
      """
      SELECT count(*) FILTER (WHERE waiting) AS waiting_count,
        count(*) FILTER (WHERE waiting AND now() - query_start > interval '%d ms') AS stalled_count,
        count(*) FILTER (WHERE blocked) AS lock_waiter_count,
        current_setting('max_connections')::int - count(*) AS free_count
      FROM (SELECT query_start, wait_event = 'SyncRep' AND application_name = current_setting('application_name') AS waiting,
          wait_event_type = 'Lock' AND application_name = current_setting('application_name') AS blocked
        FROM pg_stat_activity WHERE backend_type = 'client backend') AS sessions
      """;

  private static final String REPLICA_WAIT_QUERY =
      "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = session_user)::text";

  /** The part of the reserve that the throttled sessions leave free. */
  private static final int MIN_FREE_CONNECTION_COUNT = 10;

  /**
   * The parameters are {@code load.timeout} in ms and a column that only the probes' INSERT names.
   * A load session that does not wait will close. If a transaction is blocked before its commit, a
   * further session is admitted until a connected client awaits an ack: that of its commit, or its
   * retry's duplicate key.
   */
  private static final String ADMISSION_QUERY =
      """
      SELECT pg_try_advisory_lock(hashtextextended(current_setting('application_name'), (extract(epoch FROM now()) * 1000)::bigint / %1$d))
        OR (count(*) FILTER (WHERE waiting AND NOT awaits_ack) > 0
          AND count(*) FILTER (WHERE waiting AND awaits_ack AND now() - xact_start < interval '%1$d ms') = 0) AS admitted,
        current_setting('max_connections')::int - count(*) AS free_count
      FROM (SELECT xact_start, application_name = current_setting('application_name') AS waiting,
          wait_event = 'SyncRep' OR strpos(query, '%2$s') > 0 AS awaits_ack
        FROM pg_stat_activity WHERE backend_type = 'client backend'
          AND (wait_event = 'SyncRep' OR wait_event_type = 'Lock' OR application_name <> current_setting('application_name'))) AS sessions
      """;

  /** With {@code load.retries}, a write's identity is its idempotency key. */
  static String formatCreateTable(AttemptPlan plan) {
    String key =
        ", probe_identity bytea GENERATED ALWAYS AS (%s) STORED PRIMARY KEY"
            .formatted(PostgresqlRowReader.IDENTITY_EXPRESSION);
    String origin = ", " + ORIGIN_COLUMN + " timestamptz DEFAULT pg_postmaster_start_time()";
    return "CREATE TABLE IF NOT EXISTS %s (%s bytea NOT NULL, %s bytea NOT NULL%s)"
        .formatted(
            ProbeTable.forAttempt(plan.attemptId()).name(),
            ProbeTable.KEY_COLUMN,
            ProbeTable.VALUE_COLUMN,
            plan.settings().load().retries() > 0 ? key + origin : "");
  }

  @Override
  public String getBinaryLiteralPrefix() {
    return "'\\x";
  }

  @Override
  public boolean isPrimary(SqlSession session) throws SQLException {
    return session.queryText("SHOW transaction_read_only").equals("off");
  }

  @Override
  public boolean hasReplicaWait(SqlSession session) throws SQLException {
    return session.queryText(REPLICA_WAIT_QUERY).equals("true");
  }

  @Override
  public Endpoint queryServerAddress(SqlSession session) throws SQLException {
    return Endpoint.parse(
        session.queryText("SELECT host(inet_server_addr()) || ':' || inet_server_port()"));
  }

  @Override
  public boolean prepareLoadSession(SqlSession session, TrialSettings settings)
      throws SQLException, IOException {
    LoadSettings load = settings.load();
    if (load.retries() > 0 || load.workload() == WorkloadType.TRANSFER || load.sql() != null) {
      enableConnectionCheck(session);
    }
    // At a weaker level, a commit can be acknowledged while the abandoned ones still wait.
    return !isWeakerLevel(queryCommitLevel(session), settings.replication())
        && checkFreeConnections(session, load);
  }

  /**
   * Makes a backend that waits for a lock roll back and exit after its client has closed. The wait
   * for a standby ignores this check, so no commit becomes visible.
   */
  private static void enableConnectionCheck(SqlSession session) throws SQLException {
    try {
      session.executeStatement("SET client_connection_check_interval = '100ms'");
    } catch (SQLException e) {
      // A server on Windows accepts only 0.
      if (!INVALID_PARAMETER_SQL_STATE.equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  /**
   * A commit that waits for a standby keeps its backend after the client has closed, so
   * reconnecting clients would use up {@code max_connections}. All of them may connect at once.
   * Near the limit, one session per {@code load.timeout} is admitted, because only a connected
   * client observes the acks of a demotion. Returns whether the clients must reconnect one at a
   * time.
   */
  private static boolean checkFreeConnections(SqlSession session, LoadSettings load)
      throws SQLException, IOException {
    int connectionCount = load.clients() / load.clientsPerConnection();
    String exhaustionQuery = EXHAUSTION_QUERY.formatted(load.timeout().toMillis() / 2);
    SqlRow sessions = session.queryRow(exhaustionQuery);
    if (sessions.getLong("free_count") >= connectionCount + RESERVED_CONNECTION_COUNT) {
      return false;
    }
    String message =
        "abandoned commits that wait for a standby have nearly used up max_connections";
    if (sessions.getLong("waiting_count") <= connectionCount) {
      boolean stalled = sessions.getLong("stalled_count") > 0;
      // Throttling lock waiters would hide a demotion's acks.
      if (stalled
          && sessions.getLong("lock_waiter_count") > 0
          && sessions.getLong("free_count") <= MIN_FREE_CONNECTION_COUNT
          && !awaitLockWaiterExit(session, exhaustionQuery, sessions)) {
        throw new ConnectionLimitException(message);
      }
      // The first timeouts precede the throttle.
      return stalled;
    }
    SqlRow admission =
        session.queryRow(
            ADMISSION_QUERY.formatted(load.timeout().toMillis(), ProbeTable.KEY_COLUMN));
    if (!admission.getText("admitted").equals("t")) {
      throw new ConnectionThrottleException(message);
    }
    if (admission.getLong("free_count") <= MIN_FREE_CONNECTION_COUNT
        && !awaitLockWaiterExit(session, exhaustionQuery, sessions)) {
      throw new ConnectionLimitException(message);
    }
    return true;
  }

  /**
   * Returns whether more than {@link #MIN_FREE_CONNECTION_COUNT} connections became free while all
   * commits of {@code initialSessions} still waited. This client cannot observe how a wait ends.
   */
  private static boolean awaitLockWaiterExit(
      SqlSession session, String exhaustionQuery, SqlRow initialSessions) throws SQLException {
    return initialSessions.getLong("lock_waiter_count") > 0
        && Polling.waitUntil(
            EXIT_TIMEOUT,
            () -> {
              SqlRow sessions = session.queryRow(exhaustionQuery);
              return sessions.getLong("free_count") > MIN_FREE_CONNECTION_COUNT
                  && sessions.getLong("stalled_count") >= initialSessions.getLong("stalled_count");
            });
  }

  /** A pooler or a default of the role must not weaken the server's {@code synchronous_commit}. */
  @Override
  public void checkDurability(SqlSession session, TrialSettings settings)
      throws SQLException, PermanentSetupException {
    ReplicationSettings expected = settings.replication();
    String level = queryCommitLevel(session);
    if (isWeakerLevel(level, expected)) {
      throw new PermanentSetupException(
          "synchronous_commit is %s on a load connection, but the trial has replication.mode %s and ack_point %s"
              .formatted(level, expected.mode().getLabel(), expected.ackPoint().getLabel()));
    }
  }

  private static String queryCommitLevel(SqlSession session) throws SQLException {
    return session.queryText("SHOW synchronous_commit");
  }

  private static boolean isWeakerLevel(String level, ReplicationSettings expected) {
    boolean awaitsStandby = expected.mode() != ReplicationMode.ASYNC;
    boolean awaitsFsync = expected.ackPoint() == AckPoint.FSYNC;
    return switch (level) {
      case "off" -> awaitsStandby || awaitsFsync;
      case "local" -> awaitsStandby;
      case "remote_write" -> awaitsStandby && awaitsFsync;
      default -> false;
    };
  }

  /** A cancel request carries the session's secret key. */
  @Override
  public Canceller createCanceller(SqlSession session, ConnectionSource sameNode)
      throws SQLException {
    return session.connection().unwrap(PGConnection.class)::cancelQuery;
  }

  @Override
  public boolean isServerError(SQLException error) {
    return error instanceof PSQLException failure && failure.getServerErrorMessage() != null;
  }

  @Override
  public boolean isInTransaction(Connection connection) throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE;
  }

  /** A standby or a fenced primary raises this error before it executes the statement. */
  @Override
  public boolean isRejection(SQLException error) {
    return READ_ONLY_SQL_STATE.equals(error.getSQLState());
  }

  @Override
  public boolean isConnectionLimit(SQLException error) {
    return TOO_MANY_CONNECTIONS_SQL_STATE.equals(error.getSQLState());
  }

  @Override
  public boolean isDuplicateKey(SQLException error) {
    return UNIQUE_VIOLATION_SQL_STATE.equals(error.getSQLState());
  }

  @Override
  public String queryServerIdentity(SqlSession session) throws SQLException {
    return session.queryText("SELECT " + SERVER_IDENTITY);
  }

  @Override
  public String queryProcessIdentity(SqlSession session) throws SQLException {
    return queryServerIdentity(session);
  }

  /** Under other managers, a process is primary at most once, because a demotion restarts it. */
  @Override
  public String queryOriginTerm(SqlSession session, TrialSettings settings)
      throws SQLException, IOException {
    if (!settings.failover().hasBuiltinManager()) {
      return "";
    }
    String role = session.queryText("SELECT current_setting(?)", ServerParameters.TERM_RECORD);
    return Long.toString(TermRecord.parseJson(role).term());
  }

  @Override
  public String getIdentityClause() {
    return " RETURNING " + SERVER_IDENTITY;
  }

  @Override
  public WireFormat getWireFormat() {
    return new PostgresqlWireFormat();
  }
}
