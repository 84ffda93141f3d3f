package org.lossmeter.adapter;

import java.util.Comparator;

/**
 * A position in a node's log: the term of the last record, then an offset in the adapter's unit.
 */
public record Position(long term, long offset) implements Comparable<Position> {
  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::term).thenComparingLong(Position::offset);

  @Override
  public int compareTo(Position other) {
    return ORDER.compare(this, other);
  }
}
