package org.lossmeter.rules.trial;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;

/** Compares the new primary's state and log with each other and with the ledger. */
public final class AnomalyFinder {
  private AnomalyFinder() {}

  /** Returns one anomaly for each kind that occurs, in the order of {@link Anomaly.Kind}. */
  public static List<Anomaly> findAnomalies(Recording recording) {
    return Stream.concat(
            findIdentities(recording).entrySet().stream()
                .map(entry -> createAnomaly(entry.getKey(), entry.getValue())),
            Stream.of(collectCorruptRows(recording.state(), recording.log())))
        .filter(anomaly -> anomaly.count() > 0)
        .sorted(Comparator.comparing(Anomaly::kind))
        .toList();
  }

  /** Returns a new map of the identities of each kind but {@link Anomaly.Kind#CORRUPT}. */
  public static Map<Anomaly.Kind, IdentitySet> findIdentities(Recording recording) {
    Outcomes outcomes = recording.outcomes();
    IdentitySet state = recording.state().valid();
    IdentitySet log = recording.log().valid();
    // A commit that waits for a replica is logged, but neither visible nor answered.
    // Format 1 read after a replicated barrier write, when no commit could still be waiting.
    IdentitySet waiting =
        recording.trial().hasFormat1()
            ? new IdentitySet()
            : outcomes.getIdentities(Outcome.UNANSWERED);
    Map<Anomaly.Kind, IdentitySet> identities = new EnumMap<>(Anomaly.Kind.class);
    identities.put(Anomaly.Kind.LOG_ONLY, log.subtract(state).subtract(waiting));
    if (recording.trial().hasCompleteLog()) {
      identities.put(Anomaly.Kind.STATE_ONLY, state.subtract(log));
    }
    identities.put(
        Anomaly.Kind.DUPLICATE, recording.state().duplicates().union(recording.log().duplicates()));
    identities.put(Anomaly.Kind.UNEXPECTED, state.union(log).subtract(outcomes.getIssued()));
    identities.put(
        Anomaly.Kind.REJECTED_PRESENT, state.intersect(outcomes.getIdentities(Outcome.REJECTED)));
    return identities;
  }

  private static Anomaly createAnomaly(Anomaly.Kind kind, IdentitySet identities) {
    List<IdentityRange> listed =
        identities.streamRanges().limit(TrialResult.MAX_LISTED_RANGES).toList();
    long omittedRangeCount = identities.getRangeCount() - listed.size();
    return new Anomaly(
        kind,
        identities.getCardinality(),
        listed,
        omittedRangeCount == 0 ? null : omittedRangeCount);
  }

  private static Anomaly collectCorruptRows(RowScan state, RowScan log) {
    List<IdentityRange> identities =
        Stream.concat(state.corruptRows().stream(), log.corruptRows().stream())
            .sorted()
            .map(row -> new IdentityRange(row.clientId(), row.sequence(), row.sequence()))
            .distinct()
            .toList();
    return new Anomaly(
        Anomaly.Kind.CORRUPT, state.corruptRowCount() + log.corruptRowCount(), identities, null);
  }
}
