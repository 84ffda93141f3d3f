package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowScan;

/**
 * Makes a running {@code node} equal to {@code primary} under load. A node that has diverged or
 * does not replicate skips to the primary's GTIDs. Then the two tables are compared, because a
 * crash can also leave a table ahead of its binary log or behind it.
 *
 * @param damaged whether a wipe step changed the files, so that the GTIDs cannot be trusted
 */
record ReplicaRewind(
    MysqlClusterAdmin admin,
    SqlSessionPool pool,
    Flavor flavor,
    IdentityIndex index,
    String node,
    String primary,
    boolean damaged) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /**
   * {@code cursor} is an {@link IdentityIndex} cursor, before which the tables are known to be
   * equal if it is valid on both.
   */
  void rewindReplica(String cursor, boolean hasAccounts) throws IOException {
    NodeStatus source = admin.getStatus(primary);
    boolean skipping = damaged || !canContinue(source.term());
    if (skipping) {
      skipToPrimary();
    }
    if (hasAccounts) {
      admin.setApplyStalled(node, true);
    }
    if (skipping) {
      admin.repoint(node, source.term(), primary);
    }
    if (hasAccounts) {
      copyAccounts();
      admin.setApplyStalled(node, false);
    }
    Optional<IdentitySet> differences = findDifferences(cursor);
    new RowCopier(pool, index, primary, node)
        .replaceRows(
            (differences.isPresent() ? differences : findDifferences(RowReader.NO_CURSOR))
                .orElseThrow());

    if (skipping) {
      pool.runUpdate(node, TIMEOUT, NodeControl::storeRestoreEnd);
    }
  }

  /**
   * A row event overwrites its whole row. So a copy that is no older than the node's stopped
   * applier converges to the primary's table as the applier catches up.
   */
  private void copyAccounts() throws IOException {
    awaitCommits();
    AccountTable accounts = AccountTable.forAttempt(index.attemptId());
    List<AccountBalance> balances = accounts.readBalances(index.connector(), primary);
    pool.runUpdate(
        node,
        TIMEOUT,
        session -> {
          session.executeStatement("SET SESSION sql_log_bin = 0");
          accounts.replaceBalances(session, balances);
        });
  }

  private boolean canContinue(long term) throws IOException {
    NodeStatus status = admin.getStatus(node);
    ReplicationState replication =
        pool.runQuery(node, TIMEOUT, session -> ReplicationState.queryState(session, flavor));
    return !status.diskIncomplete()
        && primary.equals(status.upstream())
        && status.applied().term() == term
        && replication.applying()
        && replication.lastError().isEmpty()
        && replication.received().countMissingFrom(awaitCommits()) == 0;
  }

  private void skipToPrimary() throws IOException {
    admin.changeReplication(
        node,
        session -> {
          String gtids = pool.runQuery(primary, TIMEOUT, flavor::queryLoggedGtids);
          NodeSession server = new NodeSession(node, session, flavor);
          NodeControl.storeRestoreStart(session);
          server.stopReceiver();
          server.resetReplication(TIMEOUT);
          flavor.resetBinaryLog(session, gtids);
        });
  }

  /**
   * Returns the identities in which the tables differ for good; empty if {@code cursor} is not
   * valid. The primary is read before and after the node, so that a row which is still being
   * replicated is no difference.
   */
  private Optional<IdentitySet> findDifferences(String cursor) throws IOException {
    awaitCommits();
    Optional<RowScan> earlier = index.scanRows(primary, cursor);
    GtidPosition committed = awaitCommits();
    Polling.awaitCondition(
        node + " to apply " + committed.formatList(),
        TIMEOUT,
        IOException::new,
        () -> committed.countMissingFrom(pool.runQuery(node, TIMEOUT, flavor::queryApplied)) == 0);
    Optional<RowScan> own = index.scanRows(node, cursor);
    awaitCommits();
    Optional<RowScan> later = index.scanRows(primary, cursor);
    if (earlier.isEmpty() || own.isEmpty() || later.isEmpty()) {
      return Optional.empty();
    }
    IdentitySet missing = earlier.get().valid().subtract(own.get().valid());
    IdentitySet extra = own.get().valid().subtract(later.get().valid());
    return Optional.of(
        missing.union(extra).union(own.get().duplicates().subtract(later.get().duplicates())));
  }

  /**
   * A commit reaches the replicas, the primary's table and its GTIDs at different times. This waits
   * until each commit in progress is complete, and returns the primary's GTIDs.
   */
  private GtidPosition awaitCommits() throws IOException {
    return pool.runQuery(
        primary,
        TIMEOUT,
        session -> {
          LoadSessions.awaitRunningStatements(session, TIMEOUT);
          return flavor.queryApplied(session);
        });
  }
}
