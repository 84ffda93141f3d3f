package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.DamagedTableException;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ApplicationSql;
import org.lossmeter.adapters.sql.IdentityCursor;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.Workload;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.ApplicationRows;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.RestoreObservation.Kind;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TrialSettings;

/**
 * Makes a running node equal to the primary under load, and reports each damage and repair. A node
 * that has diverged or does not replicate skips to the primary's GTIDs. Then the two tables are
 * compared, because a crash can also leave a table ahead of its binary log or behind it. Not
 * thread-safe.
 */
final class ReplicaRewind implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A commit of the application that is in progress can make one comparison fail. */
  private static final int MAX_COMPARISONS = 10;

  private final RestoreRequest request;
  private final MysqlClusterAdmin admin;
  private final Flavor flavor;
  private final BinlogReader log;
  private final IdentityIndex index;
  private final SqlSessionPool pool;
  private final String node;
  private final String primary;
  private final Workload workload;
  private final @Nullable ApplicationSql application;

  ReplicaRewind(RestoreRequest request, MysqlClusterAdmin admin, Flavor flavor) {
    this.request = request;
    this.admin = admin;
    this.flavor = flavor;
    MysqlRowReader reader = new MysqlRowReader(request.context(), flavor);
    log = reader.createLogReader();
    index = reader.createIndex();
    pool = new SqlSessionPool(index.connector());
    node = request.node().name();
    primary = request.primary();
    workload = Workload.of(index.attemptId(), request.node().plan().settings().load());
    application = ApplicationSql.find(request.context()).orElse(null);
  }

  /**
   * {@code damaged} is true if a wipe step changed the files, so that the log cannot be trusted.
   */
  void rewindReplica(boolean damaged) throws IOException {
    if (!alignReplica(damaged, /* mustSkip= */ damaged)) {
      alignReplica(damaged, /* mustSkip= */ true);
    }
  }

  /** Returns false if the application's tables still need a copy, which only a skip makes. */
  private boolean alignReplica(boolean damaged, boolean mustSkip) throws IOException {
    BinlogCursor cursor = BinlogCursor.parseText(damaged ? RowReader.NO_CURSOR : request.cursor());
    IdentitySet reported = damaged ? new IdentitySet() : checkLoggedRows(cursor);
    long term = admin.getStatus(primary).term();
    if (application != null && !mustSkip) {
      checkApplicationRows(application, term);
    }
    boolean skipping = mustSkip || !canContinue(term);
    if (!skipping) {
      reportTornAccounts();
    } else {
      request.reportObservation(Kind.REWOUND, 0, "its GTIDs were reset to those of " + primary);
      skipToPrimary(term);
    }
    Optional<IdentitySet> newDifferences = findDifferences(cursor.rows());
    IdentitySet differences =
        (newDifferences.isPresent() ? newDifferences : findDifferences(RowReader.NO_CURSOR))
            .orElseThrow();
    if (!differences.isEmpty()) {
      if (!skipping) {
        // A wipe step can remove a row from the primary's log, so that no replica receives it.
        IdentitySet expected =
            hasWipeStep(request.node().plan().settings())
                ? differences.intersect(
                    scanLog(primary, cursor).union(IdentityCursor.parseText(cursor.rows()).rows()))
                : differences;
        reportMissingRows(
            expected.subtract(reported),
            "its table lacks rows of "
                + primary
                + ", although it has applied that node's transactions");
      }
      request.reportObservation(
          Kind.ROWS_CORRECTED,
          differences.getCardinality(),
          skipping
              ? "its table was aligned with the reset GTIDs"
              : "its table differed from that of " + primary);
      new RowCopier(pool, index, primary, node).replaceRows(differences);
    }
    if (workload.hasDerivedState() && (skipping || !differences.isEmpty())) {
      recomputeDerivedState();
    }
    if (skipping) {
      String restoredRows = index.takeCursor(node, cursor.rows());
      pool.runUpdate(node, TIMEOUT, session -> NodeControl.storeRestoreEnd(session, restoredRows));
    }
    if (application == null) {
      return true;
    }
    if (skipping) {
      requireApplicationRows(application);
    }
    try {
      return skipping || (differences.isEmpty() && hasApplicationRows(application));
    } catch (DamagedTableException damage) {
      return false;
    }
  }

  /**
   * Reports the application's rows that the node lacks although it has applied their transactions.
   * An application commits in any order, so a node that cannot catch up is checked only for the
   * rows that the ledger shows to precede the failover.
   */
  private void checkApplicationRows(ApplicationSql sql, long term) throws IOException {
    if (admin.getStatus(node).diskIncomplete()) {
      return;
    }
    IdentitySet missing = readApplicationRows(sql, primary);
    try {
      IdentitySet stored = readApplicationRows(sql, node);
      missing = missing.subtract(stored);
      if (missing.isEmpty()) {
        return;
      }
      if (!followPrimary(term, /* hasRows= */ !stored.isEmpty())) {
        request.checkApplicationRows();
        return;
      }
      // The second pass covers a commit that the primary's table showed before its GTIDs did.
      for (int count = 0; count < 2 && !missing.isEmpty(); count++) {
        if (!catchUp(awaitCommits(primary))) {
          request.checkApplicationRows();
          return;
        }
        missing = missing.subtract(readApplicationRows(sql, node));
      }
    } catch (DamagedTableException e) {
      request.reportObservation(Kind.MISSING_ROWS, 0, String.valueOf(e.getMessage()));
      return;
    }
    long missingCount =
        missing.isEmpty()
            ? 0
            : missing.intersect(readApplicationRows(sql, primary)).getCardinality();
    if (missingCount > 0) {
      request.reportObservation(
          Kind.MISSING_ROWS,
          missingCount,
          "it lacks the application's rows of transactions that it has applied");
    }
  }

  /**
   * Returns false if the node is empty or applies nothing, or if its GTIDs would not show what it
   * lacks.
   */
  private boolean followPrimary(long term, boolean hasRows) throws IOException {
    ReplicationState replication = queryReplication();
    // A failover tool's primaries share one MariaDB domain, in which a node that is ahead skips.
    boolean sharesDomain =
        flavor instanceof MariadbFlavor
            && request.node().plan().settings().failover().hasCommandManager();
    // An errant row can make the applier silently skip a row with the same key.
    boolean ambiguous =
        (sharesDomain || hasRows)
            && replication.applied().countMissingFrom(awaitCommits(primary)) > 0;
    if (ambiguous
        || replication.applied().countTransactions() == 0
        || !replication.lastError().isEmpty()
        || lacksUnloggedTransactions(replication.applied())) {
      return false;
    }
    admin.repoint(node, term, primary);
    return queryReplication().applying();
  }

  /** A later round would count each row that the copy omitted as a lost write. */
  private void requireApplicationRows(ApplicationSql sql) throws IOException {
    for (int count = 0; count < MAX_COMPARISONS; count++) {
      if (hasApplicationRows(sql)) {
        return;
      }
    }
    throw new IOException(
        "applications.%s.read returns different rows on %s and %s after the copy of the application's tables"
            .formatted(sql.application().name(), node, primary));
  }

  /** Compares the rows of the application's {@code read} as {@link #findDifferences} does. */
  private boolean hasApplicationRows(ApplicationSql sql) throws IOException {
    IdentitySet earlier = readApplicationRows(sql, primary);
    awaitApplier(awaitCommits(primary));
    IdentitySet own = readApplicationRows(sql, node);
    awaitCommits(primary);
    return earlier.subtract(own).isEmpty()
        && own.subtract(readApplicationRows(sql, primary)).isEmpty();
  }

  private IdentitySet readApplicationRows(ApplicationSql sql, String server) throws IOException {
    LoadSettings load = request.node().plan().settings().load();
    ApplicationRows rows =
        new ApplicationRows(new ClientSlots(load.clients(), load.applicationClients()));
    UserTableCopier.readApplicationRows(sql, index.connector(), server, rows::addRow);
    return rows.finishWith(RowScan.empty()).valid();
  }

  static boolean hasWipeStep(TrialSettings settings) {
    return settings.fault().steps().stream().anyMatch(step -> step.action() == Action.WIPE);
  }

  /** A diverged node is exempt, because logged rows overwrite the effects of its own transfers. */
  private void reportTornAccounts() throws IOException {
    long tornCount = new TransferCheck(request.context()).countTornAccounts(node);
    if (tornCount > 0) {
      request.reportObservation(
          Kind.MISSING_ROWS, tornCount, "its accounts differ from its stored transfers");
    }
  }

  /** Returns the missing rows. */
  private IdentitySet checkLoggedRows(BinlogCursor cursor) throws IOException {
    // A deposed primary's waiting commits are only in its log until it is demoted.
    if (pool.runQuery(node, TIMEOUT, NodeControl::isWritable)) {
      admin.repoint(node, admin.getStatus(primary).term(), primary);
    }
    IdentitySet logged = scanLog(node, cursor);
    IdentitySet claimed =
        admin.getStatus(node).diskIncomplete()
            ? logged
            : logged.union(listOlderRows(cursor.rows(), logged));
    return reportMissingRows(claimed, "its table lacks rows of transactions that it has applied");
  }

  /**
   * Returns the rows that the node stored before those in {@code logged}: the rows that its last
   * rewind left, and those of {@code cursor} with a later row of the same client. Omits the rows of
   * a {@code cursor} that is valid on both nodes, because the restore then changes none of them.
   */
  private IdentitySet listOlderRows(String cursor, IdentitySet logged) throws IOException {
    IdentitySet restored = pool.runQuery(node, TIMEOUT, NodeControl::queryRestoredRows);
    IdentitySet older = IdentityCursor.parseText(cursor).rows();
    if (index.isCursorValid(node, cursor) && index.isCursorValid(primary, cursor)) {
      return index.findRows(primary, restored.subtract(older)).valid();
    }
    IdentitySet applied = new IdentitySet();
    IdentitySet later = logged.subtract(older);
    older
        .streamRanges()
        .filter(range -> !later.getRanges(range.clientId()).isEmpty())
        .forEach(
            range -> applied.add(range.clientId(), range.firstSequence(), range.lastSequence()));
    return index.findRows(primary, applied.union(restored)).valid();
  }

  private IdentitySet reportMissingRows(IdentitySet claimed, String detail) throws IOException {
    IdentitySet missing = findMissingRows(claimed);
    if (!missing.isEmpty()) {
      request.reportObservation(Kind.MISSING_ROWS, missing.getCardinality(), detail);
    }
    return missing;
  }

  private IdentitySet scanLog(String logNode, BinlogCursor cursor) throws IOException {
    RowCollector rows = new RowCollector(index.attemptId());
    log.readRows(logNode, cursor.logEnds().get(logNode), rows::createSink);
    return rows.finish().valid();
  }

  /**
   * A commit reaches the log before the table, so a row is missing only once every commit has
   * ended.
   */
  private IdentitySet findMissingRows(IdentitySet expected) throws IOException {
    IdentitySet suspected = subtractStoredRows(expected);
    if (suspected.isEmpty()) {
      return suspected;
    }
    awaitCommits(node);
    admin.setApplyStalled(node, true);
    admin.setApplyStalled(node, false);
    return subtractStoredRows(suspected);
  }

  private IdentitySet subtractStoredRows(IdentitySet identities) throws IOException {
    return identities.subtract(index.findRows(node, identities).valid());
  }

  /**
   * Derives the state from the node's own probes, from which logged rows and statements both
   * continue.
   */
  private void recomputeDerivedState() throws IOException {
    admin.setApplyStalled(node, true);
    IdentitySet probes = index.scanRows(node, RowReader.NO_CURSOR).orElseThrow().valid();
    pool.runUpdate(node, TIMEOUT, session -> storeDerivedState(session, probes));
    admin.setApplyStalled(node, false);
  }

  private void storeDerivedState(SqlSession session, IdentitySet probes) throws SQLException {
    session.executeStatement("SET SESSION sql_log_bin = 0");
    workload.storeDerivedState(session, probes);
  }

  private boolean canContinue(long term) throws IOException {
    NodeStatus status = admin.getStatus(node);
    ReplicationState replication = queryReplication();
    return !status.diskIncomplete()
        && primary.equals(status.upstream())
        && status.applied().term() == term
        && replication.applying()
        && replication.lastError().isEmpty()
        && replication.received().countMissingFrom(awaitCommits(primary)) == 0
        && !lacksUnloggedTransactions(replication.applied());
  }

  private ReplicationState queryReplication() throws IOException {
    return pool.runQuery(node, TIMEOUT, session -> ReplicationState.queryState(session, flavor));
  }

  /** Without {@code log_replica_updates}, the primary can send only those of its own term. */
  private boolean lacksUnloggedTransactions(GtidPosition applied) throws IOException {
    return pool.runQuery(
        primary,
        TIMEOUT,
        session -> {
          if (NodeControl.logsReplicatedWrites(session)) {
            return false;
          }
          List<TermHistory.Entry> terms = NodeControl.queryControl(session).history().entries();
          Map<String, GtidPosition.Gtid> earlier =
              new HashMap<>(flavor.queryApplied(session).lastBySource());
          if (!terms.isEmpty()) {
            earlier.remove(terms.get(terms.size() - 1).source());
          }
          return new GtidPosition(earlier).countMissingFrom(applied) > 0;
        });
  }

  /**
   * The copy of the user's tables waits for the primary's commits, which may wait for this node. So
   * the node first becomes a replica that confirms them, and applies none.
   */
  private void skipToPrimary(long term) throws IOException {
    UserTableCopier copier =
        new UserTableCopier(index.connector(), index.attemptId(), primary, node);
    boolean copying = application != null || copier.hasTables();
    resetGtids(
        session -> {
          // Read after the applier has stopped, these GTIDs include all that it applied.
          GtidPosition applied = flavor.queryApplied(session);
          return pool.runQuery(
              primary, TIMEOUT, source -> flavor.queryRewindGtids(source, applied));
        },
        /* applyStalled= */ copying);
    admin.repoint(node, term, primary);
    if (application != null) {
      // A rebuilt node also lacks the application's views and procedures.
      pool.runUpdate(
          node,
          TIMEOUT,
          session -> {
            session.executeStatement("SET SESSION sql_log_bin = 0");
            application.runSetup(session);
          });
    }
    if (copying) {
      String gtids =
          copier.copyTables(source -> flavor.queryRewindGtids(source, flavor.queryApplied(source)));
      resetGtids(session -> gtids, /* applyStalled= */ false);
      admin.repoint(node, term, primary);
    }
  }

  /** {@code gtidQuery} runs on the node, once its applier has stopped. */
  private void resetGtids(SqlSessionPool.Query<String> gtidQuery, boolean applyStalled)
      throws IOException {
    admin.changeReplication(
        node,
        session -> {
          NodeSession server = new NodeSession(node, session, flavor);
          NodeControl.storeRestoreStart(session);
          server.stopReceiver();
          server.resetReplication(TIMEOUT);
          flavor.resetBinaryLog(session, gtidQuery.runQuery(session));
          // An interrupted restore may have left a stall.
          NodeControl.storeApplyStalled(session, applyStalled);
          if (workload.hasDerivedState()) {
            // The applier needs every row that it will update.
            storeDerivedState(session, new IdentitySet());
          }
        });
  }

  /**
   * Returns the identities in which the tables differ for good; empty if {@code cursor} is not
   * valid. The primary is read before and after the node, so that a row which is still being
   * replicated is no difference.
   */
  private Optional<IdentitySet> findDifferences(String cursor) throws IOException {
    awaitCommits(primary);
    Optional<RowScan> earlier = index.scanRows(primary, cursor);
    awaitApplier(awaitCommits(primary));
    Optional<RowScan> own = index.scanRows(node, cursor);
    if (earlier.isEmpty() || own.isEmpty()) {
      return Optional.empty();
    }
    awaitCommits(primary);
    IdentitySet unmatched = own.get().valid().subtract(earlier.get().valid());
    RowScan later = index.findRows(primary, unmatched.union(own.get().duplicates()));
    IdentitySet missing = findMissingRows(earlier.get().valid().subtract(own.get().valid()));
    return Optional.of(
        missing
            .union(unmatched.subtract(later.valid()))
            .union(own.get().duplicates().subtract(later.duplicates())));
  }

  private void awaitApplier(GtidPosition target) throws IOException {
    if (!catchUp(target)) {
      throw new IOException(
          "%s has stopped applying %s. %s"
              .formatted(node, target.formatList(), queryReplication().lastError())
              .strip());
    }
  }

  /**
   * Returns false if a replication thread has failed, or if the node applies none of its missing
   * transactions within {@link #TIMEOUT}.
   */
  private boolean catchUp(GtidPosition target) throws IOException {
    for (long count = countUnapplied(target); count > 0; count = countUnapplied(target)) {
      Polling.waitUntil(TIMEOUT, () -> countUnapplied(target) == 0 || hasReplicationFailed());
      if (countUnapplied(target) >= count) {
        return false;
      }
    }
    return true;
  }

  private boolean hasReplicationFailed() throws IOException {
    ReplicationState replication = queryReplication();
    return !replication.lastError().isEmpty()
        && !(replication.applying() && replication.receiving());
  }

  private long countUnapplied(GtidPosition target) throws IOException {
    return target.countMissingFrom(pool.runQuery(node, TIMEOUT, flavor::queryApplied));
  }

  /**
   * A commit reaches the replicas, its server's table and its GTIDs at different times. This waits
   * until each client's commit in progress is complete, and returns the GTIDs of {@code server}.
   */
  private GtidPosition awaitCommits(String server) throws IOException {
    admin.threadPoolDrain.drainBlockedCommits(server, TIMEOUT);
    return pool.runQuery(
        server,
        TIMEOUT,
        session -> {
          LoadSessions.awaitRunningStatements(session, TIMEOUT);
          return flavor.queryApplied(session);
        });
  }

  @Override
  public void close() {
    pool.close();
  }
}
