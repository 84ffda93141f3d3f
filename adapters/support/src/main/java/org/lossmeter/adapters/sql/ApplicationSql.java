package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapter.DamagedTableException;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Numbers;
import org.lossmeter.settings.Application;

/**
 * Runs the statements of {@code load.application}. A failure omits the server's message, which can
 * quote a secret from the statement.
 */
public record ApplicationSql(Application application, String attemptId) {
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);

  /** The SQLSTATEs of an undefined table, schema or function. */
  private static final Set<String> UNDEFINED_STATES = Set.of("42P01", "3F000", "42883", "42S02");

  /** MySQL's errors for an undefined database or function, whose SQLSTATE is generic. */
  private static final Set<Integer> UNDEFINED_CODES = Set.of(1049, 1305);

  public static Optional<ApplicationSql> find(AdapterContext context) {
    return context
        .localConfiguration()
        .findApplication(context.plan().settings())
        .map(application -> new ApplicationSql(application, context.plan().attemptId()));
  }

  /** Runs {@code setup} on {@code primary}, and throws unless {@code read} then returns no row. */
  void prepareDatabase(SqlConnector connector, SqlDialect dialect, String primary)
      throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(connector)) {
      pool.runUpdate(
          primary,
          SETUP_TIMEOUT,
          session -> {
            dialect.prepareUserSetup(session);
            runSetup(session);
          });
    }
    readRows(
        connector,
        primary,
        /* mayBeUndefined= */ false,
        row -> {
          throw new PermanentSetupException(
              formatName("read")
                  + " returns rows before the load, which would hide lost writes; store"
                  + " LOSSMETER_ATTEMPT in each row and select the rows of '${attempt}'");
        });
  }

  public void runSetup(SqlSession session) throws IOException {
    SqlWorkload.runUserStatements(
        session,
        formatName("setup"),
        application.setup().stream().map(sql -> Application.bindAttempt(sql, attemptId)).toList());
  }

  /**
   * SQL NULL is passed as 0, which is no client ID or sequence number. The query has succeeded at
   * set-up, so a node that lacks its tables has lost them, and returns no row.
   */
  public void readIdentities(
      SqlConnector connector, String node, ApplicationSupport.RowConsumer rows) throws IOException {
    readRows(
        connector,
        node,
        /* mayBeUndefined= */ true,
        row -> rows.acceptRow(row.getLong(1), row.getLong(2)));
  }

  private interface RowHandler {
    void handleRow(ResultSet row) throws SQLException, IOException;
  }

  private void readRows(
      SqlConnector connector, String node, boolean mayBeUndefined, RowHandler handler)
      throws IOException {
    try (Connection connection =
        SqlStateReader.openReadConnection(connector, node, Connection.TRANSACTION_READ_COMMITTED)) {
      runRead(connection, node, mayBeUndefined, handler);
    } catch (SQLException e) {
      throw new IOException("cannot connect to " + node + ": " + e.getMessage(), e);
    }
  }

  private void runRead(
      Connection connection, String node, boolean mayBeUndefined, RowHandler handler)
      throws IOException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(SqlStateReader.FETCH_ROW_COUNT);
      ResultSet rows =
          statement.executeQuery(Application.bindAttempt(application.read(), attemptId));
      int columnCount = rows.getMetaData().getColumnCount();
      if (columnCount != 2) {
        throw new PermanentSetupException(
            "%s returns %s; expected 2, the client ID and the sequence number"
                .formatted(formatName("read"), Numbers.formatCount(columnCount, "column")));
      }
      while (rows.next()) {
        handler.handleRow(rows);
      }
    } catch (SQLException e) {
      IOException failure = SqlWorkload.describeFailure(formatName("read") + " on " + node, e);
      if (SqlStateReader.isDamage(e)) {
        throw new DamagedTableException(String.valueOf(failure.getMessage()));
      }
      boolean undefined =
          UNDEFINED_STATES.contains(String.valueOf(e.getSQLState()))
              || UNDEFINED_CODES.contains(e.getErrorCode());
      if (!mayBeUndefined || !undefined) {
        throw failure;
      }
    }
  }

  private String formatName(String field) {
    return "applications." + application.name() + "." + field;
  }
}
