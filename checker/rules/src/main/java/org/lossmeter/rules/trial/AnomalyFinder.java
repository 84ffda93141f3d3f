package org.lossmeter.rules.trial;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Anomaly.Kind;
import org.lossmeter.result.Deficiency;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.WriteClass;

/** Compares the reads with each other and with the ledger. */
public final class AnomalyFinder {
  private final Map<Kind, IdentitySet> identities = new EnumMap<>(Kind.class);

  private final Map<Kind, long[]> countsByRound = new EnumMap<>(Kind.class);
  final List<Anomaly> anomalies;

  public AnomalyFinder(Rounds rounds, Classification classes) {
    Recording recording = rounds.recording;
    IdentitySet state = recording.state().valid();
    IdentitySet log = recording.log().valid();
    IdentitySet lost = classes.getIdentities(WriteClass.LOST);
    IdentitySet anyState = recording.unionRows(rows -> rows.state().valid());
    IdentitySet anyRow = anyState.union(recording.unionRows(rows -> rows.log().valid()));
    // A commit that waits for a replica is logged, but neither visible nor answered.
    // Format 1 read after a replicated barrier write, when no commit could still be waiting.
    IdentitySet waiting =
        recording.trial().hasFormat1()
            ? new IdentitySet()
            : classes.getIdentities(Outcome.UNANSWERED);
    identities.put(
        Kind.LOG_ONLY, log.subtract(state).union(classes.getLogOnly()).subtract(waiting));
    if (recording.trial().hasCompleteLog()) {
      identities.put(Kind.STATE_ONLY, state.subtract(log));
    }
    identities.put(Kind.DUPLICATE, recording.unionRows(ReadRows::findDuplicates));
    identities.put(Kind.UNEXPECTED, anyRow.subtract(recording.outcomes().getIssued()));
    identities.put(
        Kind.REJECTED_PRESENT, anyState.intersect(classes.getIdentities(Outcome.REJECTED)));

    IdentitySet missing = new IdentitySet();
    IdentitySet returned = new IdentitySet();
    IdentitySet found = new IdentitySet();
    IdentitySet disappeared = new IdentitySet();
    for (Rounds.Read read : rounds.reads) {
      IdentitySet readState = read.rows().state().valid();
      IdentitySet absent = read.covered().subtract(readState);
      returned.addRanges(missing.intersect(readState));
      disappeared.addRanges(found.intersect(absent));
      missing.addRanges(absent.subtract(read.rows().log().valid()));
      if (read.settled()) {
        found.addRanges(read.covered().intersect(readState));
      }
    }
    identities.put(Kind.REAPPEARED, returned.union(state).intersect(lost));
    identities.put(Kind.DISAPPEARED, disappeared.union(found.subtract(state)));
    identities.forEach((kind, set) -> countsByRound.put(kind, rounds.countByRound(set).toArray()));
    anomalies = Anomaly.listAnomalies(identities, recording);
  }

  /** Returns a new map of the identities of each kind but {@link Kind#CORRUPT}. */
  public Map<Kind, IdentitySet> getIdentities() {
    return new EnumMap<>(identities);
  }

  /** A corrupt row or torn transfer may be of any round; a write may disappear in a later one. */
  void checkRound(int number, Reasons reasons) {
    for (Anomaly anomaly : anomalies) {
      long[] counts = countsByRound.get(anomaly.kind());
      int from = anomaly.kind() == Kind.DISAPPEARED ? 0 : number - 1;
      long count = counts == null ? anomaly.count() : Arrays.stream(counts, from, number).sum();
      if (count > 0) {
        reasons.add(Deficiency.ANOMALY, count, anomaly.kind().getLabel());
      }
    }
  }
}
