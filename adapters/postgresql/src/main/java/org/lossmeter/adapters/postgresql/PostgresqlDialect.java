package org.lossmeter.adapters.postgresql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PSQLException;

/**
 * PostgreSQL's write path. A commit whose wait for a standby is cancelled succeeds with a warning.
 * It counts as acknowledged, because that is how an application sees it.
 */
final class PostgresqlDialect implements SqlDialect {
  private static final String READ_ONLY_SQL_STATE = "25006";
  private static final String UNIQUE_VIOLATION_SQL_STATE = "23505";

  /** The values of {@code pg_settings.source} for a default that only the load's role has. */
  private static final Set<String> ROLE_SOURCES = Set.of("user", "database user");

  /** With {@code load.retries}, a write's identity is its idempotency key. */
  static String formatCreateTable(AttemptPlan plan) {
    String key =
        ", probe_identity bytea GENERATED ALWAYS AS (%s) STORED PRIMARY KEY"
            .formatted(PostgresqlRowReader.IDENTITY_EXPRESSION);
    return "CREATE TABLE IF NOT EXISTS %s (%s bytea NOT NULL, %s bytea NOT NULL%s)"
        .formatted(
            ProbeTable.forAttempt(plan.attemptId()).name(),
            ProbeTable.KEY_COLUMN,
            ProbeTable.VALUE_COLUMN,
            plan.settings().load().retries() > 0 ? key : "");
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
  public Endpoint queryServerAddress(SqlSession session) throws SQLException {
    return Endpoint.parse(
        session.queryText("SELECT host(inet_server_addr()) || ':' || inet_server_port()"));
  }

  /**
   * Overrides a default of the load's own role. A level that the server or the database sets
   * applies to the applications too, so overriding it would test a safer deployment than theirs. A
   * pooler at {@code database.endpoint} might not keep an override.
   */
  @Override
  public void prepareLoadSession(SqlSession session, TrialSettings settings)
      throws SQLException, PermanentSetupException {
    String expectedLevel = ServerParameters.getCommitLevel(settings);
    SqlRow row =
        session.queryRow(
            "SELECT setting, source FROM pg_settings WHERE name = 'synchronous_commit'");
    String level = row.getText("setting");
    if (!isEquivalent(level, expectedLevel, settings)
        && settings.database().endpoint() == null
        && ROLE_SOURCES.contains(row.getText("source"))) {
      level = session.queryText("SELECT set_config('synchronous_commit', ?, false)", expectedLevel);
    }
    if (!isEquivalent(level, expectedLevel, settings)) {
      throw new PermanentSetupException(
          "synchronous_commit is %s (source: %s); expected %s"
              .formatted(level, row.getText("source"), expectedLevel));
    }
  }

  /** Without an awaited standby, every level except off waits for the local flush alone. */
  private static boolean isEquivalent(String level, String expectedLevel, TrialSettings settings) {
    return settings.replication().mode() == ReplicationMode.ASYNC
        ? level.equals("off") == expectedLevel.equals("off")
        : level.equals(expectedLevel);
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
  public boolean isDuplicateKey(SQLException error) {
    return UNIQUE_VIOLATION_SQL_STATE.equals(error.getSQLState());
  }

  @Override
  public String queryServerIdentity(SqlSession session) throws SQLException {
    return session.queryText("SELECT extract(epoch FROM pg_postmaster_start_time())::text");
  }
}
