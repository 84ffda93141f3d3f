package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.IdentityIndex;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.RestoreObservation;

/** Finds the damage on a running node that a rewind or a copy would hide. */
record RestoreCheck(RestoreRequest request, IdentityIndex index) {
  /** The SQLSTATEs of corrupt data, a corrupt index and a missing file. */
  private static final String DAMAGE_STATES = "XX00[12]|58P01";

  static void reportDamage(RestoreRequest request) throws IOException {
    IdentityIndex index =
        new PostgresqlRowReader(
                PostgresqlConnector.forAdministration(request.context()),
                request.node().plan().attemptId())
            .createIndex();
    try {
      long missingCount = new RestoreCheck(request, index).countMissingRows(request.cursor());
      if (missingCount > 0) {
        request.reportObservation(
            RestoreObservation.Kind.MISSING_ROWS,
            missingCount,
            "its table lacks rows of the WAL that it shares with " + request.primary());
      }
    } catch (IOException e) {
      if (!isDamage(e)) {
        throw e;
      }
      request.reportObservation(
          RestoreObservation.Kind.UNREADABLE, 0, String.valueOf(e.getMessage()));
    }
  }

  private long countMissingRows(String cursor) throws IOException {
    String node = request.node().name();
    Optional<RowScan> nodeRows = index.scanRows(node, cursor);
    Optional<RowScan> primaryRows = index.scanRows(request.primary(), cursor);
    if (nodeRows.isEmpty() || primaryRows.isEmpty()) {
      return countMissingRows(RowReader.NO_CURSOR);
    }
    long olderCount =
        index.countOlderRows(request.primary(), cursor) - index.countOlderRows(node, cursor);
    // A retry can store a write on both timelines, and after a later one.
    boolean ordered = request.node().plan().settings().load().retries() == 0;
    return Math.max(0, olderCount)
        + (ordered ? countSkippedRows(nodeRows.get().valid(), primaryRows.get().valid()) : 0);
  }

  /**
   * A row on both nodes was committed before their timelines forked, and so was every earlier write
   * of its client that the primary has.
   */
  private static long countSkippedRows(IdentitySet nodeRows, IdentitySet primaryRows) {
    IdentitySet absent = primaryRows.subtract(nodeRows);
    IdentitySet common = primaryRows.subtract(absent);
    IdentitySet sharedHistory = new IdentitySet();
    for (int clientId : common.getClientIds()) {
      sharedHistory.add(clientId, 1, common.getRanges(clientId).getMaximum());
    }
    return absent.intersect(sharedHistory).getCardinality();
  }

  private static boolean isDamage(Throwable failure) {
    return (failure instanceof SQLException error
            && String.valueOf(error.getSQLState()).matches(DAMAGE_STATES))
        || (failure.getCause() != null && isDamage(failure.getCause()));
  }
}
