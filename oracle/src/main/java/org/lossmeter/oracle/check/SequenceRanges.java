package org.lossmeter.oracle.check;

import java.util.Arrays;
import java.util.BitSet;

/** One client's sequence numbers as sorted ranges, whose ends are exclusive. Not thread-safe. */
final class SequenceRanges {
  /** Decides membership in a combination of two sets. It must be false for two false arguments. */
  interface Operator {
    boolean isMember(boolean inFirst, boolean inSecond);
  }

  /** Starts and ends, alternately and strictly ascending. */
  private int[] boundaries = new int[2];

  private int boundaryCount;

  void addRange(int start, int end) {
    if (start >= end) {
      return;
    }
    int fromIndex = countBoundariesUpTo(start - 1);
    int toIndex = countBoundariesUpTo(end);
    boolean addsStart = fromIndex % 2 == 0;
    boolean addsEnd = toIndex % 2 == 0;
    int tailIndex = fromIndex + (addsStart ? 1 : 0) + (addsEnd ? 1 : 0);
    int tailCount = boundaryCount - toIndex;
    boundaryCount = tailIndex + tailCount;
    if (boundaryCount > boundaries.length) {
      boundaries = Arrays.copyOf(boundaries, 2 * boundaryCount);
    }
    System.arraycopy(boundaries, toIndex, boundaries, tailIndex, tailCount);
    if (addsStart) {
      boundaries[fromIndex] = start;
    }
    if (addsEnd) {
      boundaries[tailIndex - 1] = end;
    }
  }

  boolean intersectsRange(int start, int end) {
    int index = countBoundariesUpTo(start);
    return start < end && (index % 2 == 1 || (index < boundaryCount && boundaries[index] < end));
  }

  long countSequences() {
    long count = 0;
    for (int index = 0; index < boundaryCount; index += 2) {
      count += boundaries[index + 1] - boundaries[index];
    }
    return count;
  }

  BitSet toBitSet() {
    BitSet sequences = new BitSet();
    for (int index = boundaryCount - 2; index >= 0; index -= 2) {
      sequences.set(boundaries[index], boundaries[index + 1]);
    }
    return sequences;
  }

  SequenceRanges combineWith(SequenceRanges other, Operator operator) {
    int[] combined = new int[boundaryCount + other.boundaryCount];
    int combinedCount = 0;
    int index = 0;
    int otherIndex = 0;
    while (index < boundaryCount || otherIndex < other.boundaryCount) {
      long own = getBoundary(index);
      long others = other.getBoundary(otherIndex);
      index += own <= others ? 1 : 0;
      otherIndex += others <= own ? 1 : 0;
      if (operator.isMember(index % 2 == 1, otherIndex % 2 == 1) != (combinedCount % 2 == 1)) {
        combined[combinedCount++] = (int) Math.min(own, others);
      }
    }
    SequenceRanges result = new SequenceRanges();
    result.boundaries = Arrays.copyOf(combined, combinedCount);
    result.boundaryCount = combinedCount;
    return result;
  }

  private long getBoundary(int index) {
    return index < boundaryCount ? boundaries[index] : Long.MAX_VALUE;
  }

  private int countBoundariesUpTo(int sequence) {
    if (boundaryCount == 0 || boundaries[boundaryCount - 1] <= sequence) {
      return boundaryCount;
    }
    int index = Arrays.binarySearch(boundaries, 0, boundaryCount, sequence);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
