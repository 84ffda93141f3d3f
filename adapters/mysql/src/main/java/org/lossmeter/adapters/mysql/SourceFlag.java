package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * Whether a node's commits wait for replicas while it is the primary. A replica's applier would
 * wait too, for replicas that it does not have. So on a replica the variable is off, and its value
 * is kept in the control table.
 */
record SourceFlag(SqlSession session) {
  private static final String LOCK_NAME = "lossmeter.source_flag";

  /**
   * Returns the value that a promotion will restore, or the empty string if the variable has it.
   */
  String querySuspendedValue() throws SQLException {
    return session.queryText("SELECT suspended_source_flag FROM node_control");
  }

  void suspendFlag() throws SQLException, IOException {
    NodeSession.runExclusively(
        session,
        LOCK_NAME,
        locked -> {
          ServerVariables variables = ServerVariables.querySemiSyncVariables(session);
          if (!variables.hasVariable(ServerVariables.SOURCE_ENABLED)) {
            return;
          }
          if (querySuspendedValue().isEmpty()) {
            storeSuspendedValue(variables.getText(ServerVariables.SOURCE_ENABLED));
          }
          ServerVariables.storeSemiSyncVariable(session, ServerVariables.SOURCE_ENABLED, "OFF");
        });
  }

  void restoreFlag() throws SQLException, IOException {
    NodeSession.runExclusively(
        session,
        LOCK_NAME,
        locked -> {
          String value = querySuspendedValue();
          if (!value.isEmpty()) {
            ServerVariables.storeSemiSyncVariable(session, ServerVariables.SOURCE_ENABLED, value);
            storeSuspendedValue("");
          }
        });
  }

  /** Applies an operator's change, which on a replica takes effect at its promotion. */
  void storeFlag(boolean enabled) throws SQLException, IOException {
    String value = enabled ? "ON" : "OFF";
    NodeSession.runExclusively(
        session,
        LOCK_NAME,
        locked -> {
          if (querySuspendedValue().isEmpty()) {
            ServerVariables.storeSemiSyncVariable(session, ServerVariables.SOURCE_ENABLED, value);
          } else {
            storeSuspendedValue(value);
          }
        });
  }

  private void storeSuspendedValue(String value) throws SQLException {
    session.executeStatement("SET SESSION sql_log_bin = 0");
    session.executeStatement("UPDATE node_control SET suspended_source_flag = ?", value);
  }
}
