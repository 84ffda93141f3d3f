package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.transport.Polling;

/** The administrative steps on one node, over one connection. Not thread-safe. */
record NodeSession(String node, SqlSession session, Flavor flavor) {

  NodeStatus queryStatus() throws SQLException {
    NodeControl control = NodeControl.queryControl(session);
    ReplicationState replication = queryReplication();
    Position synced = control.history().computePosition(replication.received());
    long pendingCount = control.isPrimary() ? countPendingCommits() : 0;
    return new NodeStatus(
        node,
        control.processIdentity(),
        control.isPrimary(),
        control.role().term(),
        replication.receiving() ? control.role().primary() : null,
        control.role().replicaSet(),
        new Position(synced.term(), synced.offset() + pendingCount),
        synced,
        control.history().computePosition(replication.applied()));
  }

  ReplicationState queryReplication() throws SQLException {
    return ReplicationState.queryState(session, flavor);
  }

  /**
   * Stops the node from acknowledging to a primary or to clients. This fails on a primary whose
   * commits wait for a replica. Killing those commits or disabling semi-sync would let them return
   * success unreplicated, so they are left waiting.
   */
  void stopAcknowledging() throws SQLException {
    stopReceiver();
    session.executeStatement("SET SESSION lock_wait_timeout = 1");
    session.executeStatement("SET GLOBAL read_only = ON");
    session.executeStatement("SET SESSION lock_wait_timeout = DEFAULT");
  }

  void stopReceiver() throws SQLException {
    if (queryReplication().receiving()) {
      session.executeStatement("STOP REPLICA IO_THREAD");
    }
  }

  /** Waits until the applied GTIDs include all that were received before the call. */
  void applyBacklog(Duration timeout) throws SQLException {
    ReplicationState initial = queryReplication();
    if (initial.countBacklog() == 0) {
      return;
    }
    flavor.startApplier(session);
    awaitIdleApplier(timeout);
    ReplicationState current = queryReplication();
    if (initial.received().countMissingFrom(current.applied()) > 0) {
      throw new SQLException("the applier stopped with a backlog: " + current.lastError());
    }
  }

  /** Waits until the applier has stopped or has no backlog. */
  void awaitIdleApplier(Duration timeout) throws SQLException {
    Polling.awaitCondition(
        "the applier of " + node,
        timeout,
        SQLTimeoutException::new,
        () -> {
          ReplicationState state = queryReplication();
          return !state.applying() || state.countBacklog() == 0;
        });
  }

  /** Deletes the relay log and returns the number of unapplied transactions that it held. */
  long resetReplication(Duration timeout) throws SQLException {
    flavor.abortApplier(session);
    Polling.awaitCondition(
        "the exit of the applier of " + node,
        timeout,
        SQLTimeoutException::new,
        () -> !queryReplication().applying());
    long discardedCount = queryReplication().countBacklog();
    session.executeStatement("RESET REPLICA ALL");
    return discardedCount;
  }

  /** Sets a global variable, given by its MySQL name. */
  void setFlag(String variable, boolean enabled) throws SQLException {
    session.executeStatement(
        "SET GLOBAL " + flavor.translateName(variable) + " = ?", enabled ? 1 : 0);
  }

  /** The server has no fsync position, so inserts that wait for no replica count as unsynced. */
  private long countPendingCommits() throws SQLException {
    if (SemiSyncStatus.queryStatus(session, flavor).waitingSessionCount() > 0) {
      return 0;
    }
    long insertCount = 0;
    for (SqlRow row : session.queryRows("SHOW PROCESSLIST")) {
      if (row.getText("Info").startsWith("INSERT")) {
        insertCount++;
      }
    }
    return insertCount;
  }
}
