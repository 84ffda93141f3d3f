package org.lossmeter.rules.trial;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentitySet;

/** Finds the rows that a settled primary had and a later read lacks. Takes the reads in order. */
final class Disappearances {
  /** The rows that disappeared, by the index of the round whose read lacks them. */
  final List<IdentitySet> rowsByRound;

  /** The part of {@link #rowsByRound} that no earlier read lacked. */
  final List<IdentitySet> firstAbsentByRound;

  private final IdentitySet everAbsent = new IdentitySet();

  /** The rows that the latest settled primary is known to have. */
  private IdentitySet found = new IdentitySet();

  private final IdentitySet acks;

  Disappearances(int roundCount, IdentitySet acks) {
    this.acks = acks;
    rowsByRound = Stream.generate(IdentitySet::new).limit(roundCount).toList();
    firstAbsentByRound = Stream.generate(IdentitySet::new).limit(roundCount).toList();
  }

  void addRead(Rounds.Read read) {
    IdentitySet absent = read.findAbsent();
    IdentitySet disappeared =
        read.observation().since() == null ? absent.intersect(found) : read.rows().missing();
    addDisappeared(read.round() - 1, disappeared);
    everAbsent.addRanges(absent);
    if (read.settled()) {
      found = disappeared.isEmpty() ? found : found.subtract(disappeared);
      found.addRanges(read.covered().subtract(absent));
      // An ack that returned lies outside this read's own writes, and can disappear again.
      found.addRanges(
          selectEverAbsent(read.rows().state().valid().subtract(read.covered())).intersect(acks));
    }
  }

  void addFinalRead(IdentitySet state) {
    addDisappeared(rowsByRound.size() - 1, found.subtract(state));
  }

  /** Unlike an intersection, a subtraction skips the earlier rounds if {@code rows} follow them. */
  private IdentitySet selectEverAbsent(IdentitySet rows) {
    return rows.subtract(rows.subtract(everAbsent));
  }

  private void addDisappeared(int roundIndex, IdentitySet rows) {
    rowsByRound.get(roundIndex).addRanges(rows);
    firstAbsentByRound.get(roundIndex).addRanges(rows.subtract(everAbsent));
  }
}
