package org.lossmeter.adapters.postgresql;

import java.sql.SQLException;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * A server's role and its positions in the write-ahead log. A position's term is a timeline ID, and
 * its offset is an LSN in bytes.
 */
record WalState(
    String startTime,
    boolean inRecovery,
    boolean writable,
    String termRecord,
    Position received,
    Position synced,
    Position applied) {
  /**
   * No function returns the timeline of a standby without a receiver, but its segment names do.
   * After a restart, the receive LSN is null or the start of a segment. An idle primary's insert
   * LSN can stay above its flush LSN, so it counts only while a process is in WAL I/O.
   */
  private static final String QUERY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
        standby::int AS in_recovery,
        current_setting('transaction_read_only') AS read_only,
        current_setting('lossmeter.term_record', true) AS term_record,
        (SELECT ('x' || max(left(name, 8)))::bit(32)::bigint
          FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]+$') AS timeline,
        CASE WHEN standby THEN pg_last_wal_replay_lsn()
          ELSE pg_current_wal_flush_lsn() END - '0/0' AS applied,
        CASE WHEN standby THEN coalesce(pg_last_wal_receive_lsn(), '0/0')
          WHEN EXISTS (SELECT FROM pg_stat_get_activity(NULL)
            WHERE wait_event_type = 'IO' AND wait_event ~* '^wal.*(write|sync)$')
          THEN pg_current_wal_insert_lsn() ELSE '0/0' END - '0/0' AS received
      FROM pg_is_in_recovery() AS standby
      """;

  static WalState queryState(SqlSession session) throws SQLException {
    SqlRow row = session.queryRow(QUERY);
    boolean inRecovery = row.getLong("in_recovery") == 1;
    Position applied = new Position(row.getLong("timeline"), row.getLong("applied"));
    Position received =
        new Position(applied.term(), Math.max(applied.offset(), row.getLong("received")));
    return new WalState(
        row.getText("start_time"),
        inRecovery,
        row.getText("read_only").equals("off"),
        row.getText("term_record"),
        received,
        inRecovery ? received : applied,
        applied);
  }

  /** Returns this state with {@code term} instead of the timeline ID in each position. */
  WalState withTerm(long term) {
    return new WalState(
        startTime,
        inRecovery,
        writable,
        termRecord,
        new Position(term, received.offset()),
        new Position(term, synced.offset()),
        new Position(term, applied.offset()));
  }
}
