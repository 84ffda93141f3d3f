package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * A primary's semi-sync status variables.
 *
 * @param active false if semi-sync is not installed, is disabled or has fallen back to async
 */
record SemiSyncStatus(boolean active, long replicaCount, long waitingSessionCount) {
  static SemiSyncStatus queryStatus(SqlSession session) throws SQLException {
    ServerVariables variables =
        ServerVariables.queryVariables(session, "SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_%'");
    return new SemiSyncStatus(
        variables.isEnabled("rpl_semi_sync_source_status"),
        variables.getCount("rpl_semi_sync_source_clients"),
        variables.getCount("rpl_semi_sync_source_wait_sessions"));
  }
}
