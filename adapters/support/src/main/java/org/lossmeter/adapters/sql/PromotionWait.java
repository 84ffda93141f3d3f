package org.lossmeter.adapters.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;

/**
 * Polls a replica's role on one connection. Without a primary, a worker tries every node 20 times
 * per second, and a login costs both sides far more than a query.
 */
final class PromotionWait {
  /** A session may keep a read-only mode that new ones lack, so each wait is short. */
  static final int MAX_POLL_COUNT = 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** See {@link SqlDialect#isPrimary}. */
  interface RoleQuery {
    boolean isPrimary(SqlSession session) throws SQLException;
  }

  private PromotionWait() {}

  /**
   * Returns {@code connection} once its node is a primary, or after {@link #MAX_POLL_COUNT} polls.
   * A failure closes it.
   */
  static Connection awaitPromotion(Connection connection, RoleQuery role) throws SQLException {
    SqlSession session = new SqlSession(connection);
    try {
      for (int count = 0; count < MAX_POLL_COUNT && !role.isPrimary(session); count++) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      return connection;
    } catch (SQLException | RuntimeException e) {
      CloseHelper.quietClose(connection);
      throw e;
    }
  }
}
