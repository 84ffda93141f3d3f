package org.lossmeter.adapters.postgresql;

import java.sql.SQLException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;

/** Finds commits of the load that wait for a standby. Thread-safe. */
final class UnconfirmedCommits {
  private static final String QUERY =
      """
      SELECT coalesce(min(backend_xid::text::bigint), 0) AS oldest_id,
        (SELECT coalesce(string_agg(concat_ws(' ', write_lsn, flush_lsn, replay_lsn), ' ' ORDER BY pid), '')
          FROM pg_stat_replication WHERE sync_state <> 'async') AS positions
      FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = ?
      """;

  /**
   * {@code firstId} is the oldest waiting transaction that was seen since the last confirmation.
   */
  private record CommitWait(long firstId, long oldestId, String standbyPositions) {}

  private @Nullable CommitWait lastWait;

  OptionalLong findTransactionId(SqlSession session, String applicationName) throws SQLException {
    SqlRow row = session.queryRow(QUERY, applicationName);
    return recordWait(row.getLong("oldest_id"), row.getText("positions"));
  }

  /** A cancel request ends the oldest wait without a confirmation. */
  private synchronized OptionalLong recordWait(long oldestId, String standbyPositions) {
    if (oldestId == 0) {
      lastWait = null;
      return OptionalLong.empty();
    }
    long firstId =
        lastWait != null
                && (lastWait.oldestId() == oldestId
                    || lastWait.standbyPositions().equals(standbyPositions))
            ? lastWait.firstId()
            : oldestId;
    lastWait = new CommitWait(firstId, oldestId, standbyPositions);
    return OptionalLong.of(firstId);
  }
}
