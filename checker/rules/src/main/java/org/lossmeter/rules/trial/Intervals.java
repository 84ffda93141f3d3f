package org.lossmeter.rules.trial;

import java.util.stream.Stream;
import org.lossmeter.recording.RangeSet;

/** Builds sets of times, in which each member is one millisecond since the start of the load. */
final class Intervals {
  private Intervals() {}

  /** Excludes {@code endMillis}, and the time before the load. */
  static RangeSet createInterval(long startMillis, long endMillis) {
    long firstMillis = Math.max(0, startMillis);
    return endMillis > firstMillis ? RangeSet.of(firstMillis, endMillis - 1) : new RangeSet();
  }

  static RangeSet unite(Stream<RangeSet> sets) {
    RangeSet union = new RangeSet();
    sets.flatMap(RangeSet::streamRanges).forEach(range -> union.add(range.first(), range.last()));
    return union;
  }
}
