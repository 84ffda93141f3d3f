package org.lossmeter.core.analysis;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.core.Anomaly;
import org.lossmeter.core.IdentityRange;
import org.lossmeter.core.IdentitySet;
import org.lossmeter.core.Outcome;
import org.lossmeter.core.Recording;
import org.lossmeter.core.RowScan;

/** Compares the new primary's state and log with each other and with the ledger. */
public final class AnomalyFinder {
  private AnomalyFinder() {}

  /** Returns one anomaly for each kind that occurs, in the order of {@link Anomaly.Kind}. */
  public static List<Anomaly> findAnomalies(Recording recording) {
    RowScan state = recording.state();
    RowScan log = recording.log();
    IdentitySet stored = state.valid().union(log.valid());
    IdentitySet stateOnly =
        recording.trial().logReadable() ? state.valid().subtract(log.valid()) : new IdentitySet();
    return Stream.of(
            createAnomaly(Anomaly.Kind.LOG_ONLY, log.valid().subtract(state.valid())),
            createAnomaly(Anomaly.Kind.STATE_ONLY, stateOnly),
            createAnomaly(Anomaly.Kind.DUPLICATE, state.duplicates().union(log.duplicates())),
            createAnomaly(
                Anomaly.Kind.UNEXPECTED, stored.subtract(recording.outcomes().getIssued())),
            collectCorruptRows(state, log),
            createAnomaly(
                Anomaly.Kind.REJECTED_PRESENT,
                recording.outcomes().getIdentities(Outcome.REJECTED).intersect(state.valid())))
        .filter(anomaly -> anomaly.count() > 0)
        .toList();
  }

  private static Anomaly createAnomaly(Anomaly.Kind kind, IdentitySet identities) {
    return new Anomaly(kind, identities.getCardinality(), identities.listRanges());
  }

  private static Anomaly collectCorruptRows(RowScan state, RowScan log) {
    List<IdentityRange> identities =
        Stream.concat(state.corruptRows().stream(), log.corruptRows().stream())
            .sorted()
            .map(row -> new IdentityRange(row.clientId(), row.sequence(), row.sequence()))
            .distinct()
            .toList();
    return new Anomaly(
        Anomaly.Kind.CORRUPT, state.corruptRowCount() + log.corruptRowCount(), identities);
  }
}
