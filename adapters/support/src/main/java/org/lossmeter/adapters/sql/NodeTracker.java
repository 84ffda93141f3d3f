package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.settings.TrialSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the node that serves one load connection. Behind {@code database.endpoint}, a pooler can
 * hold a statement for any length of time and then send it to another server. Not thread-safe.
 */
final class NodeTracker {
  static final long CHECK_INTERVAL_NANOS = 250_000_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTracker.class);

  /** Returns the name of the node that has a {@link SqlDialect#queryServerIdentity}. */
  interface IdentityResolver {
    String resolveIdentity(String identity) throws IOException;
  }

  private final SqlSession session;
  private final SqlDialect dialect;
  private final @Nullable IdentityResolver resolver;
  private final AckGapCounter ackGaps;
  private final TrialSettings settings;
  private final AckOrigin firstOrigin;
  private long gapCount;
  private long checkedNanos = System.nanoTime();
  private @Nullable String returnedIdentity;

  /** {@code resolver} is null without an endpoint, where the node never changes. */
  NodeTracker(
      SqlSession session,
      SqlDialect dialect,
      @Nullable IdentityResolver resolver,
      AckGapCounter ackGaps,
      TrialSettings settings,
      AckOrigin firstOrigin) {
    this.session = session;
    this.dialect = dialect;
    this.resolver = resolver;
    this.ackGaps = ackGaps;
    this.settings = settings;
    this.firstOrigin = firstOrigin;
  }

  /** Throws if the connection has moved. It asks at most once per check interval. */
  void confirmNode() throws SQLException, IOException {
    returnedIdentity = null;
    if (resolver != null && System.nanoTime() - checkedNanos > CHECK_INTERVAL_NANOS) {
      checkedNanos = System.nanoTime();
      if (!resolver
          .resolveIdentity(dialect.queryServerIdentity(session))
          .equals(firstOrigin.node())) {
        throw new SQLException("database.endpoint no longer leads to " + firstOrigin.node());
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
   * Returns the origin of the last commit's ack, if it is not the first one. A failed lookup must
   * not withhold the ack. Unless the route is transparent, it returns an origin without a process,
   * or with {@link Outcomes#UNKNOWN_NODE}.
   */
  Optional<AckOrigin> findNewOrigin(long commitNanos, boolean duplicateKey) {
    if (resolver == null) {
      return Optional.empty();
    }
    if (returnedIdentity == null
        && !recordAckAndCheckGap()
        && !duplicateKey
        && commitNanos <= CHECK_INTERVAL_NANOS) {
      return Optional.empty();
    }
    String node = Outcomes.UNKNOWN_NODE;
    AckOrigin origin;
    try {
      if (returnedIdentity != null) {
        node = resolver.resolveIdentity(returnedIdentity);
        boolean sameProcess = returnedIdentity.equals(firstOrigin.processIdentity());
        origin = new AckOrigin(node, returnedIdentity, sameProcess ? firstOrigin.term() : "");
      } else {
        if (duplicateKey && dialect.isInTransaction(session.connection())) {
          // A failed transaction runs no query. The chained one keeps a pooler on the same server.
          session.executeStatement("ROLLBACK AND CHAIN");
        }
        node = resolver.resolveIdentity(dialect.queryServerIdentity(session));
        origin = queryOrigin(node, session, dialect, settings);
      }
    } catch (SQLException | IOException e) {
      LOGGER.debug("Cannot identify the server that acknowledged a commit", e);
      boolean mayBeFirstNode =
          node.equals(Outcomes.UNKNOWN_NODE) || node.equals(firstOrigin.node());
      origin =
          mayBeFirstNode && dialect.hasTransparentRoute()
              ? firstOrigin
              : new AckOrigin(node, "", "");
    }
    return origin.equals(firstOrigin) ? Optional.empty() : Optional.of(origin);
  }

  static AckOrigin queryOrigin(
      String node, SqlSession session, SqlDialect dialect, TrialSettings settings)
      throws SQLException, IOException {
    return new AckOrigin(
        node, dialect.queryProcessIdentity(session), dialect.queryOriginTerm(session, settings));
  }

  /** Returns whether the worker's acks had a gap since this connection's previous call. */
  private boolean recordAckAndCheckGap() {
    long previousCount = gapCount;
    gapCount = ackGaps.recordAck();
    return gapCount != previousCount;
  }
}
