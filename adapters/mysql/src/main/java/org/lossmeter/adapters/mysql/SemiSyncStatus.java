package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * A node's semi-sync status variables.
 *
 * @param active false if semi-sync is not installed, is disabled or has fallen back to async
 * @param confirming whether the node's receiver confirms its source's commits
 */
record SemiSyncStatus(
    boolean active,
    long replicaCount,
    long waitingSessionCount,
    long confirmedCommitCount,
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
        variables.isEnabled("rpl_semi_sync_replica_status"));
  }

  boolean hasWaitingCommit() {
    return active && waitingSessionCount > 0;
  }
}
