package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * Whether a node's commits wait for replicas while it is the primary. A replica's applier would
 * wait too, for replicas that it does not have, and then fall back to async replication. So on a
 * replica the variable is off, and its value is kept in the control table. A promotion restores the
 * value, and the fallback that it would have caused.
 */
record SourceFlag(SqlSession session) {
  private static final String LOCK_NAME = "lossmeter.source_flag";

  /**
   * Returns the value that a promotion will restore, or the empty string if the variable has it.
   */
  String querySuspendedValue() throws SQLException {
    return session.queryText("SELECT suspended_source_flag FROM node_control");
  }

  void suspendFlag(Flavor flavor) throws SQLException, IOException {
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
            restoreTimeout();
            session.executeStatement(
                "UPDATE node_control SET replica_progress = COALESCE(replica_progress, IF(?, %s, 'fallback'))"
                    .formatted(flavor.getApplierProgressSql()),
                SemiSyncStatus.queryStatus(session).active());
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

  /**
   * Sets the variable for the first primary under another failover tool. That tool changes the
   * variable itself, so the suspended value stays for the node's next time as a replica.
   */
  void applySuspendedValue() throws SQLException {
    String value = querySuspendedValue();
    if (!value.isEmpty()) {
      ServerVariables.storeSemiSyncVariable(session, ServerVariables.SOURCE_ENABLED, value);
    }
  }

  /** Reverts {@link #applySuspendedValue}, or the same change by the failover tool. */
  void clearIfSuspended() throws SQLException {
    if (!querySuspendedValue().isEmpty()) {
      ServerVariables.storeSemiSyncVariable(session, ServerVariables.SOURCE_ENABLED, "OFF");
    }
  }

  /**
   * Makes the node fall back if its restored flag would have done that while it was a replica. Like
   * a replica with the flag, it then waits for no replica until one has caught up.
   *
   * @param keptOnReplicas see {@link SettingsOptions#keepsSourceFlagOnReplicas}
   */
  void completePromotion(Flavor flavor, boolean keptOnReplicas) throws SQLException {
    ServerVariables variables = ServerVariables.querySemiSyncVariables(session);
    String appliedQuery =
        "SELECT CAST(replica_progress AS BINARY) <> CAST(%s AS BINARY) FROM node_control"
            .formatted(flavor.getApplierProgressSql());
    session.executeStatement("SET SESSION sql_log_bin = 0");
    if (keptOnReplicas && canFallBack(variables) && session.queryText(appliedQuery).equals("1")) {
      session.executeStatement(
          "UPDATE node_control SET suspended_timeout = ?",
          variables.getText(ServerVariables.TIMEOUT));
      ServerVariables.storeSemiSyncVariable(session, ServerVariables.TIMEOUT, 1);
      session.executeStatement(
          "SET SESSION sql_log_bin = 1 /*M! , gtid_domain_id = @@GLOBAL.gtid_domain_id */");
      session.executeStatement(NodeSchema.EMPTY_COMMIT);
      session.executeStatement("SET SESSION sql_log_bin = 0");
      restoreTimeout();
    }
    session.executeStatement("UPDATE node_control SET replica_progress = NULL");
  }

  /**
   * Returns false if the wait never ends. Such a replica would apply nothing, so a working cluster
   * must clear the flag on its replicas.
   */
  static boolean canFallBack(ServerVariables variables) {
    return variables.isEnabled(ServerVariables.SOURCE_ENABLED)
        && SemiSyncRules.parseTimeout(variables).compareTo(SemiSyncRules.MIN_INFINITE_TIMEOUT) < 0;
  }

  /** The table holds the timeout meanwhile, because a promotion can be interrupted. */
  private void restoreTimeout() throws SQLException {
    String timeout = session.queryText("SELECT suspended_timeout FROM node_control");
    if (!timeout.isEmpty()) {
      ServerVariables.storeSemiSyncVariable(
          session, ServerVariables.TIMEOUT, Long.valueOf(timeout));
      session.executeStatement("UPDATE node_control SET suspended_timeout = NULL");
    }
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
