package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the node that serves one load connection. Behind {@code database.endpoint}, a pooler can
 * hold a statement for any length of time and then send it to another server. Not thread-safe.
 */
final class NodeTracker {
  private static final long CHECK_INTERVAL_NANOS = 250_000_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTracker.class);

  /** Returns the name of the node that has a {@link SqlDialect#queryServerIdentity}. */
  interface IdentityResolver {
    String resolveIdentity(String identity) throws IOException;
  }

  private final SqlSession session;
  private final SqlDialect dialect;
  private final @Nullable IdentityResolver resolver;
  private final String firstNode;
  private long checkedNanos = System.nanoTime();
  private @Nullable String returnedIdentity;

  /** {@code resolver} is null without an endpoint, where the node never changes. */
  NodeTracker(
      SqlSession session,
      SqlDialect dialect,
      @Nullable IdentityResolver resolver,
      String firstNode) {
    this.session = session;
    this.dialect = dialect;
    this.resolver = resolver;
    this.firstNode = firstNode;
  }

  /** Throws if the connection has moved. It asks at most once per check interval. */
  void confirmNode() throws SQLException, IOException {
    returnedIdentity = null;
    if (resolver != null && System.nanoTime() - checkedNanos > CHECK_INTERVAL_NANOS) {
      checkedNanos = System.nanoTime();
      if (!resolver.resolveIdentity(dialect.queryServerIdentity(session)).equals(firstNode)) {
        throw new SQLException("database.endpoint no longer leads to " + firstNode);
      }
    }
  }

  /** Runs the INSERT of the probes, and returns its row count. */
  int executeInsert(Statement statement, String sql) throws SQLException {
    String clause = dialect.getIdentityClause();
    if (resolver == null || clause == null) {
      return statement.executeUpdate(sql);
    }
    int rowCount = 0;
    try (ResultSet rows = statement.executeQuery(sql + clause)) {
      for (; rows.next(); rowCount++) {
        returnedIdentity = rows.getString(1);
      }
    }
    return rowCount;
  }

  /**
   * Returns the node that acknowledged the last commit, if it is not the first one. Without an
   * identity clause it asks after a slow reply. A failure must not withhold the ack.
   */
  Optional<String> findNewNode(long commitNanos) {
    boolean mustAsk = dialect.getIdentityClause() == null && commitNanos > CHECK_INTERVAL_NANOS;
    try {
      String identity =
          resolver != null && mustAsk ? dialect.queryServerIdentity(session) : returnedIdentity;
      return resolver == null || identity == null
          ? Optional.empty()
          : Optional.of(resolver.resolveIdentity(identity)).filter(node -> !node.equals(firstNode));
    } catch (SQLException | IOException e) {
      LOGGER.debug("Cannot identify the node that acknowledged a commit", e);
      return Optional.empty();
    }
  }
}
