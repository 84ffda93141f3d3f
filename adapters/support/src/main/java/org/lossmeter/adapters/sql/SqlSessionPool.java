package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.ClientTls;

/** Runs administrative work on nodes, keeping one idle connection per node. Thread-safe. */
public final class SqlSessionPool implements AutoCloseable {
  /** Work that returns a result. */
  public interface Query<T> {
    T runQuery(SqlSession session) throws SQLException, IOException;
  }

  /** Work without a result. */
  public interface Update {
    void runUpdate(SqlSession session) throws SQLException, IOException;
  }

  /**
   * The SQLSTATE classes for a refused login, a missing database or schema, and a denied access.
   */
  private static final Pattern PERMANENT_STATE = Pattern.compile("(28|3D|3F|42)...");

  private final SqlConnector connector;
  private final Predicate<SQLException> permanentVendorError;
  private final Map<String, Connection> idleConnections = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public SqlSessionPool(SqlConnector connector) {
    this(connector, error -> false);
  }

  /**
   * {@code permanentVendorError} accepts the permanent errors that no SQLSTATE class identifies.
   */
  public SqlSessionPool(SqlConnector connector, Predicate<SQLException> permanentVendorError) {
    this.connector = connector;
    this.permanentVendorError = permanentVendorError;
  }

  /**
   * Runs {@code query} once. A failure closes the connection, so the next call reconnects.
   *
   * @param timeout limits the connect and each statement
   */
  public <T> T runQuery(String node, Duration timeout, Query<T> query) throws IOException {
    Connection connection = idleConnections.remove(node);
    boolean pooled = false;
    try {
      if (connection == null) {
        connection = connector.openConnection(node, timeout);
      }
      connection.setNetworkTimeout(Runnable::run, Math.toIntExact(timeout.toMillis()));
      T result = query.runQuery(new SqlSession(connection));
      pooled = idleConnections.putIfAbsent(node, connection) == null;
      if (closed) {
        closeIdleConnections();
      }
      return result;
    } catch (SQLException e) {
      String message = node + ": " + e.getMessage();
      throw isPermanent(e) ? new PermanentSetupException(message, e) : new IOException(message, e);
    } finally {
      if (!pooled) {
        CloseHelper.quietClose(connection);
      }
    }
  }

  /** Like {@link #runQuery}, without a result. */
  public void runUpdate(String node, Duration timeout, Update update) throws IOException {
    runQuery(
        node,
        timeout,
        session -> {
          update.runUpdate(session);
          return true;
        });
  }

  public void closeIdleConnections() {
    idleConnections.keySet().forEach(node -> CloseHelper.quietClose(idleConnections.remove(node)));
  }

  @Override
  public void close() {
    closed = true;
    closeIdleConnections();
  }

  private boolean isPermanent(SQLException error) {
    return PERMANENT_STATE.matcher(String.valueOf(error.getSQLState())).matches()
        || permanentVendorError.test(error)
        || ClientTls.isUntrusted(error)
        || (error.getCause() instanceof SQLException cause && isPermanent(cause));
  }
}
