package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Set;
import org.lossmeter.adapters.sql.IdentityCursor;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.TermRecord;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentitySet;

/**
 * A node's {@code read_only} flag and the single row of its unreplicated control table.
 *
 * @param applyStalled whether a fault holds the applier, which no role change may then start
 * @param draining false only from a promotion until a demotion begins
 * @param restoring whether the table may not match the node's GTIDs, because a restore is
 *     incomplete
 * @param logIdentity changes whenever the names of the binary log files start again
 * @param logReset whether a restore has deleted the binary log
 */
record NodeControl(
    String processIdentity,
    TermRecord role,
    TermHistory history,
    boolean applyStalled,
    boolean draining,
    boolean restoring,
    String logIdentity,
    boolean logReset,
    boolean readOnly) {
  static NodeControl queryControl(SqlSession session) throws SQLException {
    SqlRow row = session.queryRow("SELECT *, @@read_only AS read_only_flag FROM node_control");
    String history = row.getText("term_history");
    try {
      return new NodeControl(
          row.getText("process_identity"),
          TermRecord.parseJson(row.getText("term_record")),
          history.isEmpty()
              ? TermHistory.EMPTY
              : Json.getMapper().readValue(history, TermHistory.class),
          row.getLong("apply_stalled") == 1,
          row.getLong("draining") == 1,
          row.getLong("restoring") == 1,
          row.getText("log_identity"),
          row.getLong("log_reset") == 1,
          !isOff(row.getText("read_only_flag")));
    } catch (IOException e) {
      throw new SQLException("node_control holds invalid JSON", e);
    }
  }

  static boolean isWritable(SqlSession session) throws SQLException {
    return isOff(session.queryText("SELECT @@read_only"));
  }

  /**
   * Turns off a failover tool's {@code super_read_only}, which refuses the administrator's writes
   * too, and returns whether it was on. {@code read_only} stays on.
   */
  static boolean suspendSuperReadOnly(SqlSession session) throws SQLException {
    boolean enabled =
        !session
            .queryRows(
                "SHOW GLOBAL VARIABLES WHERE Variable_name = 'super_read_only' AND Value = 'ON'")
            .isEmpty();
    if (enabled) {
      session.executeStatement("SET GLOBAL super_read_only = OFF");
    }
    return enabled;
  }

  /** Reverts {@link #suspendSuperReadOnly}, unless the tool has promoted the node since. */
  static void resumeSuperReadOnly(SqlSession session) throws SQLException {
    session.executeStatement("SET GLOBAL super_read_only = @@GLOBAL.read_only");
  }

  static void storeApplyStalled(SqlSession session, boolean stalled) throws SQLException {
    storeFlag(session, "apply_stalled", stalled);
  }

  static void storeDraining(SqlSession session, boolean draining) throws SQLException {
    storeFlag(session, "draining", draining);
  }

  /** Durably records that a restore is about to delete the binary log. */
  static void storeRestoreStart(SqlSession session) throws SQLException {
    storeFlag(session, "restoring", true);
    session.executeStatement("UPDATE node_control SET log_identity = UUID(), log_reset = 1");
    syncTable(session);
  }

  /** {@code indexCursor} lists the node's rows, which its deleted binary log no longer does. */
  static void storeRestoreEnd(SqlSession session, String indexCursor) throws SQLException {
    session.executeStatement("SET SESSION sql_log_bin = 0");
    session.executeStatement("REPLACE INTO restored_rows VALUES (1, ?)", indexCursor);
    storeFlag(session, "restoring", false);
    syncTable(session);
  }

  /** Returns the rows of the last {@link #storeRestoreEnd}. */
  static IdentitySet queryRestoredRows(SqlSession session) throws SQLException {
    return IdentityCursor.parseText(
            session.queryText("SELECT COALESCE((SELECT index_cursor FROM restored_rows), '')"))
        .rows();
  }

  /**
   * Makes MySQL's table durable under any {@code innodb_flush_log_at_trx_commit}; MariaDB's always
   * is. This syncs the probes too, so a failover may call it only directly after the server has
   * synced them itself.
   */
  static void syncTable(SqlSession session) throws SQLException {
    session.executeStatement("FLUSH LOCAL ENGINE LOGS");
  }

  /** Returns whether the node's binary log also holds the transactions that it replicates. */
  static boolean logsReplicatedWrites(SqlSession session) throws SQLException {
    return ServerVariables.queryVariables(session, "SHOW GLOBAL VARIABLES LIKE 'log_%_updates'")
        .isEnabled(ServerVariables.LOG_UPDATES);
  }

  /** Returns whether the node is writable, and no demotion has begun. */
  boolean isPrimary() {
    return !readOnly && !draining;
  }

  /**
   * Replaces this row; see {@link #syncTable}. Throws if another session changed the role since it
   * was read.
   */
  void storeRole(SqlSession session, TermRecord newRole, TermHistory newHistory)
      throws SQLException, IOException {
    session.executeStatement("SET SESSION sql_log_bin = 0");
    session.executeStatement(
        "UPDATE node_control SET term_record = ?, term_history = ?"
            + " WHERE term_record IS NULL OR term_record = ?",
        newRole.formatJson(),
        Json.getMapper().writeValueAsString(newHistory),
        role.formatJson());
    if (!session.queryText("SELECT ROW_COUNT()").equals("1")) {
      throw new SQLException("the role changed while " + newRole + " was being stored");
    }
  }

  private static boolean isOff(String value) {
    return Set.of("0", "OFF").contains(value);
  }

  private static void storeFlag(SqlSession session, String column, boolean value)
      throws SQLException {
    session.executeStatement("SET SESSION sql_log_bin = 0");
    session.executeStatement("UPDATE node_control SET " + column + " = ?", value ? 1 : 0);
  }
}
