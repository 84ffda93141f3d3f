package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.List;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * A node's replication threads and positions. Lag is computed from GTIDs, because the server's own
 * lag figure is zero while its receiver is stalled.
 *
 * @param receiving whether the receiver thread is connected or trying to connect
 */
record ReplicationState(
    GtidPosition received,
    GtidPosition applied,
    boolean receiving,
    boolean applying,
    String lastError) {
  static ReplicationState queryState(SqlSession session, Flavor flavor) throws SQLException {
    List<SqlRow> channels = flavor.queryChannels(session);
    GtidPosition applied = flavor.queryApplied(session);
    if (channels.isEmpty()) {
      return new ReplicationState(applied, applied, false, false, "");
    }
    SqlRow status = channels.get(0);
    return new ReplicationState(
        applied.extendTo(flavor.parseReceived(status)),
        applied,
        !status.getText(flavor.translateName("Replica_IO_Running")).equals("No"),
        isAnyApplying(channels, flavor),
        formatErrors(status));
  }

  static boolean isApplying(SqlRow status, Flavor flavor) throws SQLException {
    return status.getText(flavor.translateName("Replica_SQL_Running")).equals("Yes");
  }

  private static boolean isAnyApplying(List<SqlRow> channels, Flavor flavor) throws SQLException {
    for (SqlRow channel : channels) {
      if (isApplying(channel, flavor)) {
        return true;
      }
    }
    return false;
  }

  /** Omits the applier's message, which quotes the failed statement and its literals. */
  static String formatErrors(SqlRow status) throws SQLException {
    long applierError = status.getLong("Last_SQL_Errno");
    String applier =
        applierError == 0 ? "" : "The applier stopped with error " + applierError + ". ";
    return (applier + status.getText("Last_IO_Error")).strip();
  }

  /** Returns the number of transactions that are received but not applied. */
  long countBacklog() {
    return received.countMissingFrom(applied);
  }
}
