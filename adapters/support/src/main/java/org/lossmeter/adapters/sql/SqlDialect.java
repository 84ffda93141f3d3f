package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.TrialSettings;

/** What differs between SQL databases on the write path. Implementations are thread-safe. */
public interface SqlDialect {
  /** Opens a connection to one node, as the load's user. */
  interface ConnectionSource {
    Connection openConnection() throws SQLException;
  }

  /** Cancels one session's running statement from another thread. */
  interface Canceller {
    void cancelStatement() throws SQLException;
  }

  /** Returns the text that precedes a binary literal's hex digits. A single quote ends it. */
  String getBinaryLiteralPrefix();

  /** Returns the end of a CREATE TABLE that makes the table transactional on every node. */
  default String getTableOptions() {
    return "";
  }

  /** Makes an administrative session run the user's statements as a replica will run them. */
  default void prepareUserSetup(SqlSession session) throws SQLException {}

  /** Returns whether the node says that it is a primary. Called once per load connection. */
  boolean isPrimary(SqlSession session) throws SQLException;

  /**
   * Sets and confirms the session state that an ack depends on. Called once per load connection to
   * a primary, before its first insert.
   *
   * @return whether the node has no room for a simultaneous reconnect of the clients
   */
  boolean prepareLoadSession(SqlSession session, TrialSettings settings)
      throws SQLException, IOException;

  /**
   * Returns whether a commit of the load now waits for a replica. It should take one round trip.
   */
  default boolean hasReplicaWait(SqlSession session) throws SQLException {
    return false;
  }

  /** Throws if a load session of the set-up commits less durably than {@code settings} state. */
  default void checkDurability(SqlSession session, TrialSettings settings)
      throws SQLException, PermanentSetupException {}

  /** Returns the address at which the server accepted the session. Called behind a router only. */
  default Endpoint queryServerAddress(SqlSession session) throws SQLException {
    throw new SQLFeatureNotSupportedException(
        "the adapter cannot identify a server behind a router");
  }

  /** Returns a text that no other server returns, however the session reached this one. */
  String queryServerIdentity(SqlSession session) throws SQLException;

  /**
   * Returns the process identity that the node's status has, or an empty text if it is unknown.
   * Called once per load connection.
   */
  default String queryProcessIdentity(SqlSession session) throws SQLException {
    return "";
  }

  /** Returns the {@link WriteConnection#getOriginTerm} of a load session. */
  default String queryOriginTerm(SqlSession session, TrialSettings settings)
      throws SQLException, IOException {
    return "";
  }

  /**
   * Returns the clause with which an INSERT returns {@link #queryServerIdentity} for each row, or
   * null if the database has none.
   */
  default @Nullable String getIdentityClause() {
    return null;
  }

  /**
   * Returns whether every load session so far has made its handshake with a server itself, so that
   * the route relays bytes and cannot move a connection to another server. Sends nothing.
   */
  default boolean hasTransparentRoute() {
    return false;
  }

  /** Returns whether {@code error} says that a row with the same unique key is committed. */
  boolean isDuplicateKey(SQLException error);

  /** Returns whether {@code error} is a server's refusal of a connection at one of its limits. */
  default boolean isConnectionLimit(SQLException error) {
    return false;
  }

  /** Returns a canceller that can affect no other session, even after a server restart. */
  Canceller createCanceller(SqlSession session, ConnectionSource sameNode) throws SQLException;

  /** Returns true only if {@code error} proves that the statement was refused before logging. */
  boolean isRejection(SQLException error);

  /** Returns whether {@code error} is the server's reply, rather than a failure in the driver. */
  boolean isServerError(SQLException error);

  /** Returns whether the server's last reply said that a transaction is open. Sends nothing. */
  boolean isInTransaction(Connection connection) throws SQLException;

  /** Returns null if every commit must go through the driver. */
  default @Nullable WireFormat getWireFormat() {
    return null;
  }
}
