package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.WriteClass;

/**
 * The writes, acknowledged or uncovered, that an unverified primary may have lacked. They raise the
 * upper bound of its round and of the trial. A primary can lack the writes of earlier rounds too,
 * so a write can count in several rounds, and counts once in the trial. One that a later round
 * found absent raises only the bounds of earlier rounds.
 */
final class UnverifiedAcks {
  /** A later read of the round can count the acks behind these as lost. */
  private static final Set<ReasonDetail> PROVISIONAL_DEFICIENCIES =
      Set.of(
          ReasonDetail.UNDECIDED_RESTART,
          ReasonDetail.UNORDERED_ACKS,
          ReasonDetail.POSSIBLE_REELECTION,
          ReasonDetail.POSSIBLE_RESTART);

  /**
   * {@code complete} is true if a read listed the {@code writes}, so that no older ones belong to
   * them.
   */
  private record Entry(
      int round, PrimaryRules.Unverified primary, IdentitySet writes, boolean complete) {}

  private final List<Entry> entries = new ArrayList<>();
  private final IdentitySet present;
  private final long olderAckCount;
  private final IdentitySet firstRoundWrites;

  /**
   * {@code olderAckCount} present acks precede the first of {@code rounds}; see {@link
   * RoundWindow}.
   */
  UnverifiedAcks(Rounds rounds, Classification classes, long olderAckCount) {
    this.olderAckCount = olderAckCount;
    firstRoundWrites =
        olderAckCount == 0
            ? new IdentitySet()
            : rounds.splitBySendingRound(rounds.recording.outcomes().getIssued()).get(0);
    present = classes.getIdentities(WriteClass.PRESENT);
    IdentitySet uncovered = classes.getIdentities(Outcome.UNCOVERED);
    IdentitySet possibleAcks = classes.getIdentities(Outcome.ACKNOWLEDGED).union(uncovered);

    List<IdentitySet> countedByRound = rounds.splitByRound(possibleAcks.subtract(present));
    List<IdentitySet> sentByRound = null;
    IdentitySet counted = new IdentitySet();
    int countedRoundCount = 0;
    for (int number : rounds.listReadRounds()) {
      countedByRound.subList(countedRoundCount, number).forEach(counted::addRanges);
      countedRoundCount = number;
      IdentitySet undecided = new IdentitySet();
      for (Rounds.Read read : rounds.reads) {
        if (read.round() == number) {
          undecided.addRanges(read.undecided().union(read.unordered()));
          addUndecidedAcks(
              ReasonDetail.UNDECIDED_RESTART, read, read.undecided().subtract(counted));
          addUndecidedAcks(ReasonDetail.UNORDERED_ACKS, read, read.unordered().subtract(counted));
        }
      }
      PrimaryRules rules =
          new PrimaryRules(
              rounds, number, undecided.isEmpty() ? counted : counted.union(undecided));

      for (PrimaryRules.Unverified primary : rules.listUnverified()) {
        if (sentByRound == null) {
          sentByRound = rounds.splitBySendingRound(possibleAcks);
        }
        IdentitySet writes = IdentitySet.unionAll(sentByRound.subList(0, number)).subtract(counted);
        entries.add(new Entry(number, primary, writes.subtract(primary.laterAcks()), false));
      }
    }
  }

  private void addUndecidedAcks(ReasonDetail deficiency, Rounds.Read read, IdentitySet acks) {
    if (!acks.isEmpty()) {
      PrimaryRules.Unverified primary =
          PrimaryRules.Unverified.ofUnobserved(deficiency, read.observation().node());
      entries.add(new Entry(read.round(), primary, acks, true));
    }
  }

  /** A provisional reason waits until its round has {@code ended}. */
  void checkRound(int number, boolean ended, Reasons reasons) {
    listEntries(number).stream()
        .filter(entry -> ended || !PROVISIONAL_DEFICIENCIES.contains(entry.primary().deficiency()))
        .forEach(entry -> reasons.add(entry.primary().deficiency(), entry.primary().node()));
  }

  long countInRound(int number) {
    return countWrites(listEntries(number));
  }

  long countInTrial() {
    return countWrites(
        entries.stream()
            .map(
                entry ->
                    new Entry(
                        entry.round(),
                        entry.primary(),
                        entry.writes().intersect(present),
                        entry.complete()))
            .toList());
  }

  private List<Entry> listEntries(int number) {
    return entries.stream().filter(entry -> entry.round() == number).toList();
  }

  private long countWrites(List<Entry> selected) {
    return Math.min(
        countWithOlderAcks(selected),
        selected.stream()
            .mapToLong(
                entry ->
                    Math.min(countWithOlderAcks(List.of(entry)), entry.primary().maxLackedCount()))
            .sum());
  }

  /** A primary that may have lacked acks of the first round may have lacked the older ones too. */
  private long countWithOlderAcks(List<Entry> selected) {
    boolean older =
        selected.stream()
            .anyMatch(
                entry ->
                    !entry.complete() && !entry.writes().intersect(firstRoundWrites).isEmpty());
    return IdentitySet.unionAll(selected.stream().map(Entry::writes).toList()).getCardinality()
        + (older ? olderAckCount : 0);
  }
}
