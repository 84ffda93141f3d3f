package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.OptionalLong;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * A node's semi-sync status variables.
 *
 * @param active false if semi-sync is not installed, is disabled or has fallen back to async
 * @param confirmationCount the replies from replicas; always 0 on MySQL
 * @param confirming whether the node's receiver confirms its source's commits
 */
record SemiSyncStatus(
    boolean active,
    long replicaCount,
    long waitingSessionCount,
    long confirmedCommitCount,
    long confirmationCount,
    boolean confirming) {
  static SemiSyncStatus queryStatus(SqlSession session) throws SQLException {
    ServerVariables variables =
        ServerVariables.queryVariables(
            session, MysqlDialect.BIG_SELECT_PREFIX + "SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_%'");
    return new SemiSyncStatus(
        variables.isEnabled("rpl_semi_sync_source_status"),
        variables.getCount("rpl_semi_sync_source_clients"),
        variables.getCount("rpl_semi_sync_source_wait_sessions"),
        variables.getCount("rpl_semi_sync_source_yes_tx"),
        variables.getCount("rpl_semi_sync_source_get_ack"),
        variables.isEnabled("rpl_semi_sync_replica_status"));
  }

  /** On MariaDB, {@code confirmedCommitCount} also counts cancelled waits. */
  OptionalLong findUnconfirmedCommit() {
    return active && waitingSessionCount > 0
        ? OptionalLong.of(confirmationCount > 0 ? confirmationCount : confirmedCommitCount)
        : OptionalLong.empty();
  }
}
