package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.WriteClass;

/**
 * The present writes, acknowledged or uncovered, that an unverified primary may have lacked. They
 * raise the upper bound of its round and of the trial. A primary can lack the writes of earlier
 * rounds too, so a write can count in several rounds, and counts once in the trial.
 */
final class UnverifiedAcks {
  private record Entry(int round, PrimaryRules.Unverified primary, IdentitySet writes) {
    long countWrites() {
      return Math.min(writes.getCardinality(), primary.maxLackedCount());
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  UnverifiedAcks(Rounds rounds, Classification classes) {
    IdentitySet present = classes.getIdentities(WriteClass.PRESENT);
    IdentitySet uncovered = classes.getIdentities(Outcome.UNCOVERED);
    IdentitySet possibleAcks = classes.getIdentities(Outcome.ACKNOWLEDGED).union(uncovered);
    List<IdentitySet> uncoveredByRound = rounds.splitBySendingRound(uncovered);
    List<IdentitySet> absentByRound = rounds.splitBySendingRound(possibleAcks.subtract(present));
    List<IdentitySet> presentByRound = null;
    for (int number : rounds.listReadRounds()) {
      PrimaryRules rules =
          new PrimaryRules(
              rounds, number, uncoveredByRound.get(number - 1), absentByRound.get(number - 1));
      for (PrimaryRules.Unverified primary : rules.listUnverified()) {
        if (presentByRound == null) {
          presentByRound = rounds.splitBySendingRound(possibleAcks.intersect(present));
        }
        IdentitySet writes = IdentitySet.unionAll(presentByRound.subList(0, number));
        entries.add(new Entry(number, primary, writes.subtract(primary.laterAcks())));
      }
    }
  }

  void checkRound(int number, Reasons reasons) {
    listEntries(number)
        .forEach(entry -> reasons.add(entry.primary().deficiency(), entry.primary().node()));
  }

  long countInRound(int number) {
    return countWrites(listEntries(number));
  }

  long countInTrial() {
    return countWrites(entries);
  }

  private List<Entry> listEntries(int number) {
    return entries.stream().filter(entry -> entry.round() == number).toList();
  }

  private static long countWrites(List<Entry> selected) {
    return Math.min(
        IdentitySet.unionAll(selected.stream().map(Entry::writes).toList()).getCardinality(),
        selected.stream().mapToLong(Entry::countWrites).sum());
  }
}
