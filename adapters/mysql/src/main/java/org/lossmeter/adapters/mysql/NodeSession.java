package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Polling;

/** The administrative steps on one node, over one connection. Not thread-safe. */
record NodeSession(String node, SqlSession session, Flavor flavor) {

  NodeStatus queryStatus() throws SQLException {
    NodeControl control = NodeControl.queryControl(session);
    ReplicationState replication = queryReplication();
    Position synced = control.history().computePosition(replication.received());
    // A node that is being demoted stays the primary until read_only is set, and so changes once.
    boolean primary = !control.readOnly();
    long pendingCount = primary ? countPendingCommits() : 0;
    return new NodeStatus(
        node,
        control.processIdentity(),
        primary,
        control.role().term(),
        replication.receiving() ? control.role().primary() : null,
        control.role().replicaSet(),
        new Position(synced.term(), synced.offset() + pendingCount),
        synced,
        control.history().computePosition(replication.applied()),
        control.restoring(),
        control.restoring(),
        /* linearLog= */ null);
  }

  ReplicationState queryReplication() throws SQLException {
    return ReplicationState.queryState(session, flavor);
  }

  /**
   * Stops the node from acknowledging to a primary or to clients. A commit that waits for a replica
   * blocks {@code read_only}, and reports success once semi-sync is disabled. So its connection is
   * closed first, and the server refuses the load's account until it is read-only.
   */
  void stopAcknowledging() throws SQLException, IOException {
    stopReceiver();
    boolean writable = NodeControl.isWritable(session);
    // A former primary that started read-only must not be writable after its next restart.
    NodeControl.storeDraining(session, true);
    if (writable) {
      flavor.setLoadAdmitted(session, false);
      LoadSessions.closeAccountConnections(session, flavor);
    }
    new SourceFlag(session).suspendFlag(flavor);
    if (writable) {
      session.executeStatement(
          "SET @previous_timeout = @@lock_wait_timeout, SESSION lock_wait_timeout = 1");
      session.executeStatement("SET GLOBAL read_only = ON");
      session.executeStatement("SET SESSION lock_wait_timeout = @previous_timeout");
      flavor.setLoadAdmitted(session, true);
    }
  }

  /** Runs {@code change} while no other repoint or restore does. */
  void changeReplication(SqlSessionPool.Update change) throws SQLException, IOException {
    runExclusively(session, "lossmeter.replication", change);
  }

  /** Runs {@code change} under a named lock. After a failure, closing the session releases it. */
  static void runExclusively(SqlSession session, String lockName, SqlSessionPool.Update change)
      throws SQLException, IOException {
    if (!session.queryText("SELECT GET_LOCK(?, 8)", lockName).equals("1")) {
      throw new SQLTimeoutException("another session holds the lock " + lockName);
    }
    change.runUpdate(session);
    session.executeStatement("DO RELEASE_LOCK(?)", lockName);
  }

  void stopReceiver() throws SQLException {
    if (queryReplication().receiving()) {
      session.executeStatement("STOP REPLICA IO_THREAD");
    }
  }

  /** Starts the applier unless a fault holds it, and returns whether it did. */
  boolean startApplierUnlessStalled() throws SQLException {
    if (isApplyStalled()) {
      return false;
    }
    flavor.startApplier(session);
    // A stall that began since the first check may have found the applier still stopped.
    if (isApplyStalled()) {
      stopApplier();
      return false;
    }
    return true;
  }

  void stopApplier() throws SQLException {
    session.executeStatement("STOP REPLICA SQL_THREAD");
  }

  /** Applies the relay log of a stopped receiver, after waiting for the end of any stall. */
  void applyBacklog(Duration timeout) throws SQLException {
    Polling.awaitCondition(
        "the end of the apply-stall of " + node,
        timeout,
        SQLTimeoutException::new,
        () -> queryReplication().countBacklog() == 0 || startApplierUnlessStalled());
    awaitIdleApplier(timeout);
    ReplicationState current = queryReplication();
    if (current.countBacklog() > 0) {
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
          for (SqlRow channel : flavor.queryChannels(session)) {
            if (ReplicationState.isApplying(channel, flavor)
                && !flavor.isRelayLogApplied(session, channel)) {
              return false;
            }
          }
          return true;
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

  private boolean isApplyStalled() throws SQLException {
    return NodeControl.queryControl(session).applyStalled();
  }

  /**
   * The server has no fsync position, so inserts count as unsynced unless a statement waits for a
   * replica. The process list shows that too, and SHOW GLOBAL STATUS costs as much as a commit.
   */
  private long countPendingCommits() throws SQLException {
    long insertCount = 0;
    for (SqlRow row : session.queryRows("SHOW PROCESSLIST")) {
      // MariaDB's idle ack receiver has the same state, but no statement.
      if (!row.getText("Info").isEmpty() && row.getText("State").contains("semi-sync ACK")) {
        return 0;
      }
      if (row.getText("Info").startsWith("INSERT")) {
        insertCount++;
      }
    }
    return insertCount;
  }
}
