package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.IdentityCursor;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.SqlStateReader;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.RestoreObservation;

/** Finds the damage on a running node that a rewind or a copy would hide. */
record RestoreCheck(RestoreRequest request, IdentityIndex index, SqlSessionPool pool) {
  private static final String TRANSACTION_ID = "xmin::text::bigint";
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);

  static void reportDamage(RestoreRequest request) throws IOException {
    IdentityIndex index =
        new PostgresqlRowReader(
                PostgresqlConnector.forAdministration(request.context()),
                request.node().plan().attemptId())
            .createIndex();
    try (SqlSessionPool pool = new SqlSessionPool(index.connector())) {
      RestoreCheck check = new RestoreCheck(request, index, pool);
      long missingCount =
          check.isIntact() ? 0 : check.findMissingRows(request.cursor()).getCardinality();
      if (missingCount > 0) {
        request.reportObservation(
            RestoreObservation.Kind.MISSING_ROWS,
            missingCount,
            "its table lacks rows of the WAL that it shares with " + request.primary());
      }
      request.checkApplicationRows();
    } catch (IOException e) {
      if (!isDamage(e)) {
        throw e;
      }
      request.reportObservation(
          RestoreObservation.Kind.UNREADABLE, 0, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns true if one pass over the node's new rows shows that {@link #findMissingRows} would
   * find none. Without retries, such a row is in the cursor or precedes a row of its client on the
   * node.
   */
  private boolean isIntact() throws IOException {
    String node = request.node().name();
    if (request.node().plan().settings().load().retries() > 0
        || !index.isCursorValid(node, request.cursor())) {
      return false;
    }
    IdentityCursor stored = IdentityCursor.parseText(index.takeCursor(node, request.cursor()));
    return index.findRows(request.primary(), stored.findGaps()).valid().isEmpty()
        && index.hasRows(node, stored);
  }

  private IdentitySet findMissingRows(String cursor) throws IOException {
    String node = request.node().name();
    Optional<RowScan> nodeRows = index.scanRows(node, cursor);
    Optional<RowScan> primaryRows = index.scanRows(request.primary(), cursor);
    if (nodeRows.isEmpty()
        || primaryRows.isEmpty()
        || !index.hasRows(node, IdentityCursor.parseText(cursor))) {
      return findMissingRows(RowReader.NO_CURSOR);
    }
    IdentitySet absent = primaryRows.get().valid().subtract(nodeRows.get().valid());
    IdentitySet common = primaryRows.get().valid().subtract(absent);
    IdentitySet skipped =
        request.node().plan().settings().load().retries() == 0
            ? findSkippedSequences(absent, common)
            : findSkippedTransactions(absent, common);
    return skipped.union(findReplayedRows(absent));
  }

  /**
   * Without retries, a row on both nodes was committed before their timelines forked, and so was
   * every earlier write of its client that the primary has.
   */
  private static IdentitySet findSkippedSequences(IdentitySet absent, IdentitySet common) {
    IdentitySet sharedHistory = new IdentitySet();
    for (int clientId : common.getClientIds()) {
      sharedHistory.add(clientId, 1, common.getRanges(clientId).getMaximum());
    }
    return absent.intersect(sharedHistory);
  }

  /**
   * A retry can store a write on both timelines, and after a later one. So only rows of the same
   * origin prove a shared history, and transaction IDs give their order.
   */
  private IdentitySet findSkippedTransactions(IdentitySet absent, IdentitySet common)
      throws IOException {
    Map<Integer, Long> lastSharedIds = new HashMap<>();
    for (int clientId : common.getClientIds()) {
      RangeSet sequences = common.getRanges(clientId);
      IdentityRange range =
          new IdentityRange(
              clientId, sequences.iterateRanges().next().first(), sequences.getMaximum());
      Map<String, Long> nodeIds = queryLastTransactionIds(request.node().name(), range);
      long lastSharedId =
          queryLastTransactionIds(request.primary(), range).entrySet().stream()
              .mapToLong(last -> Math.min(last.getValue(), nodeIds.getOrDefault(last.getKey(), 0L)))
              .max()
              .orElse(0);
      lastSharedIds.put(clientId, lastSharedId);
    }
    return index
        .findRows(
            request.primary(),
            absent,
            clientId -> TRANSACTION_ID + " <= " + lastSharedIds.getOrDefault(clientId, 0L))
        .valid();
  }

  /**
   * The rows of the request's cursor precede the fork. The node must have those whose transactions
   * it has replayed, even if it has no later row of their client.
   */
  private IdentitySet findReplayedRows(IdentitySet absent) throws IOException {
    String oldestRunningId =
        pool.runQuery(
            request.node().name(),
            QUERY_TIMEOUT,
            session -> session.queryText("SELECT pg_snapshot_xmin(pg_current_snapshot())"));
    return index
        .findRows(
            request.primary(),
            absent.intersect(IdentityCursor.parseText(request.cursor()).rows()),
            clientId -> TRANSACTION_ID + " < " + oldestRunningId)
        .valid();
  }

  /** Returns the highest transaction ID of each origin among the rows in {@code range}. */
  private Map<String, Long> queryLastTransactionIds(String node, IdentityRange range)
      throws IOException {
    String query =
        "SELECT extract(epoch FROM %s)::text AS origin, max(%s) AS last_id FROM %s %s GROUP BY %1$s"
            .formatted(
                PostgresqlDialect.ORIGIN_COLUMN,
                TRANSACTION_ID,
                ProbeTable.forAttempt(index.attemptId()).name(),
                index.formatCondition(range));
    return pool.runQuery(
        node,
        QUERY_TIMEOUT,
        session -> {
          Map<String, Long> lastIds = new HashMap<>();
          for (SqlRow row : session.queryRows(query)) {
            lastIds.put(row.getText("origin"), row.getLong("last_id"));
          }
          return lastIds;
        });
  }

  private static boolean isDamage(Throwable failure) {
    return (failure instanceof SQLException error && SqlStateReader.isDamage(error))
        || (failure.getCause() != null && isDamage(failure.getCause()));
  }
}
