package org.lossmeter.adapters.mysql;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.adapter.Position;

/** Which GTIDs belong to which term, oldest term first. A replica copies its primary's history. */
record TermHistory(List<Entry> entries) {
  static final TermHistory EMPTY = new TermHistory(List.of());

  /** The primary of {@code term} logged the GTIDs of {@code source} above {@code baseSequence}. */
  record Entry(long term, String source, long baseSequence) {}

  TermHistory appendTerm(long term, String source, long baseSequence) {
    return new TermHistory(
        Stream.concat(entries.stream(), Stream.of(new Entry(term, source, baseSequence))).toList());
  }

  /**
   * Returns the latest term in {@code gtids} and the number of its transactions. Earlier terms are
   * not counted, because a node keeps the transactions that a promotion left out.
   */
  Position computePosition(GtidPosition gtids) {
    Position position = new Position(0, 0);
    for (Entry entry : entries) {
      long transactionCount = gtids.getSequence(entry.source()) - entry.baseSequence();
      if (transactionCount > 0) {
        position = new Position(entry.term(), transactionCount);
      }
    }
    return position;
  }
}
