package org.lossmeter.adapters.postgresql;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.sql.ProvidedSocketFactory;
import org.lossmeter.adapters.sql.ProvidedTlsFactory;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.TrialSettings;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * Connects through pgJDBC, which never reconnects or replays a plain statement. The database has
 * the name of the user.
 */
record PostgresqlConnector(
    AdapterContext context,
    String applicationName,
    PreferQueryMode queryMode,
    @Nullable ClientTls tls)
    implements SqlConnector {
  static final String USER = "lossmeter";

  private static final String ADMINISTRATION_NAME = "lossmeter";
  private static final String CAPTURE_NAME = "lossmeter-capture";
  private static final String STRING_SYNTAX = "standard_conforming_strings";

  /**
   * A standby refuses serializable transactions. Without {@code row_security}, a policy fails a
   * read instead of hiding rows from it.
   */
  private static final String ADMINISTRATION_OPTIONS =
      """
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_session_timeout = 0;
      SET idle_in_transaction_session_timeout = 0; SET row_security = off; SET jit = off;
      SET default_transaction_isolation = 'read committed'
      """;

  /** In the simple protocol, one message carries a whole INSERT. */
  static PostgresqlConnector forLoad(AdapterContext context) {
    return new PostgresqlConnector(
        context, formatLoadName(context.plan()), PreferQueryMode.SIMPLE, ClientTls.of(context));
  }

  /** Only the extended protocol can fetch a result in parts. */
  static PostgresqlConnector forAdministration(AdapterContext context) {
    return new PostgresqlConnector(
        context, ADMINISTRATION_NAME, PreferQueryMode.EXTENDED, ClientTls.of(context));
  }

  /** Uses the database {@code postgres}, and leaves every parameter as the server has it. */
  static PostgresqlConnector forCapture(AdapterContext context) {
    return new PostgresqlConnector(
        context, CAPTURE_NAME, PreferQueryMode.EXTENDED, ClientTls.of(context));
  }

  static DatabaseLogin resolveLogin(AdapterContext context) {
    return context.resolveLogin(new DatabaseLogin(USER, context.plan().token()));
  }

  /** Returns the {@code application_name} of the attempt's load connections. */
  static String formatLoadName(AttemptPlan plan) {
    return "lossmeter-load-" + plan.attemptId();
  }

  /** Returns a libpq connection string that contains no secret. */
  static String formatConnectionInfo(Endpoint endpoint, String passwordFile) {
    return "host='"
        + endpoint.host().replaceAll("['\\\\]", "\\\\$0")
        + "' port="
        + endpoint.port()
        + " user="
        + USER
        + " passfile="
        + passwordFile;
  }

  @Override
  public Connection openConnection(String node, Duration timeout) throws SQLException {
    return openConnection(
        node,
        applicationName.equals(CAPTURE_NAME) ? "postgres" : resolveLogin(context).user(),
        timeout);
  }

  Connection openConnection(String node, String database, Duration timeout) throws SQLException {
    Endpoint endpoint = context.resolveEndpoint(node);
    DatabaseLogin login = resolveLogin(context);
    TrialSettings settings = context.plan().settings();
    boolean attached = settings.database().cluster() != null;
    int timeoutSeconds = Math.toIntExact(Math.max(1, timeout.toSeconds()));
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setServerNames(new String[] {endpoint.host()});
    source.setPortNumbers(new int[] {endpoint.port()});
    source.setDatabaseName(database);
    source.setApplicationName(applicationName);
    // Sends the application name in the startup message instead of a later statement.
    source.setAssumeMinServerVersion(PostgresqlAdapter.MINIMUM_VERSION.version());
    source.setPreferQueryMode(queryMode);
    if (tls == null) {
      source.setSslMode(attached && settings.load().tap() == null ? "prefer" : "disable");
    } else {
      // The factory's sockets verify the certificate and the host name.
      ProvidedTlsFactory.setThreadTarget(tls, node);
      source.setSslfactory(ProvidedTlsFactory.class.getName());
      source.setSslMode("require");
    }
    source.setGssEncMode("disable");
    source.setSocketFactory(ProvidedSocketFactory.class.getName());
    source.setConnectTimeout(timeoutSeconds);
    source.setSocketTimeout(timeoutSeconds);
    Connection connection = source.getConnection(login.user(), login.password());
    try {
      PostgresqlAdapter.MINIMUM_VERSION.requireSupported(
          node, connection.getMetaData().getDatabaseProductVersion());
      setSessionOptions(connection);
      return connection;
    } catch (SQLException | UsageException e) {
      CloseHelper.quietClose(connection);
      throw e;
    }
  }

  /** The load keeps the server's timeouts and isolation level, as an application would. */
  private void setSessionOptions(Connection connection) throws SQLException {
    SqlSession session = new SqlSession(connection);
    if (applicationName.equals(ADMINISTRATION_NAME)) {
      boolean hasTransactionTimeout = connection.getMetaData().getDatabaseMajorVersion() >= 17;
      session.executeStatement(
          ADMINISTRATION_OPTIONS + (hasTransactionTimeout ? "; SET transaction_timeout = 0" : ""));
    }
    if (!"on".equals(connection.unwrap(PGConnection.class).getParameterStatus(STRING_SYNTAX))) {
      session.executeStatement("SET " + STRING_SYNTAX + " = on");
    }
  }
}
