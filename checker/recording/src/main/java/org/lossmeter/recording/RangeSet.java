package org.lossmeter.recording;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A set of non-negative sequence numbers, read as sorted, maximal, inclusive ranges.
 *
 * <p>It stores the lengths of the gaps and ranges in a {@link GammaList}, so it takes at most 2
 * bits per sequence number up to its largest member, however many ranges there are. Adding in
 * ascending order takes constant time, and in any other order amortized logarithmic time. Lookups
 * and set operations take linear time, but an index skips the ranges that precede the other
 * operand. Not thread-safe, even for reading.
 */
public final class RangeSet {
  /** The largest member, chosen so that {@code last + 1} cannot overflow. */
  public static final long MAX_VALUE = Long.MAX_VALUE - 1;

  private static final int INDEX_STRIDE = 128;
  private static final long[] NO_ENTRIES = {};

  /** Consecutive members, both ends inclusive. */
  public record Range(long first, long last) {}

  /** For each range before the tail: its distance from the previous member, and its length. */
  private GammaList lengths = new GammaList();

  private long encodedLast = -1;

  /** After every {@link #INDEX_STRIDE} encoded ranges: the last member, and the bit position. */
  private long[] index = NO_ENTRIES;

  private int indexLength;

  /** The highest range is not encoded, because an addition may extend it. */
  private long tailFirst;

  private long tailLast = -1;
  private long rangeCount;
  private long cardinality;

  /** Additions that started below the tail. Every read merges them first. */
  private @Nullable RangeSet pending;

  public static RangeSet of(long first, long last) {
    RangeSet set = new RangeSet();
    set.add(first, last);
    return set;
  }

  public void add(long value) {
    add(value, value);
  }

  /** Adds {@code first} through {@code last}, merging ranges that overlap or are adjacent. */
  public void add(long first, long last) {
    if (first < 0 || last < first || last > MAX_VALUE) {
      throw new IllegalArgumentException("invalid range: first=" + first + ", last=" + last);
    }
    if (first < tailFirst) {
      addPending(first, last);
    } else if (rangeCount == 0 || first > tailLast + 1) {
      startTail(first, last);
    } else if (last > tailLast) {
      cardinality += last - tailLast;
      tailLast = last;
    }
  }

  public boolean contains(long value) {
    return overlaps(value, value);
  }

  /** Returns whether any of {@code first} through {@code last} is a member. */
  public boolean overlaps(long first, long last) {
    if (isEmpty() || first > tailLast) {
      return false;
    }
    Cursor cursor = openCursor();
    cursor.advanceTo(first);
    return cursor.first <= last;
  }

  public long getCardinality() {
    mergePending();
    return cardinality;
  }

  public boolean isEmpty() {
    return getRangeCount() == 0;
  }

  public long getRangeCount() {
    mergePending();
    return rangeCount;
  }

  /** Returns the largest member, or -1 if the set is empty. */
  public long getMaximum() {
    mergePending();
    return tailLast;
  }

  /** Decodes the ranges lazily, in ascending order. The set must not change meanwhile. */
  public Iterator<Range> iterateRanges() {
    return openCursor();
  }

  /** Streams the ranges of {@link #iterateRanges}. */
  public Stream<Range> streamRanges() {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(iterateRanges(), Spliterator.ORDERED), false);
  }

  public RangeSet union(RangeSet other) {
    RangeSet result = new RangeSet();
    Cursor left = openCursor();
    Cursor right = other.openCursor();
    if (indexLength > 0 && right.first >= tailFirst) {
      result.adoptRanges(this, lengths.copy(), index.clone());
      left.advanceTo(tailLast + 1);
    }
    while (left.hasNext() || right.hasNext()) {
      Cursor lower = left.first <= right.first ? left : right;
      result.add(lower.first, lower.last);
      lower.advance();
    }
    return result;
  }

  public RangeSet intersect(RangeSet other) {
    RangeSet result = new RangeSet();
    Cursor left = openCursor();
    Cursor right = other.openCursor();
    while (left.hasNext() && right.hasNext()) {
      Cursor earlier = left.last <= right.last ? left : right;
      long first = Math.max(left.first, right.first);
      if (first <= earlier.last) {
        result.add(first, earlier.last);
        earlier.advance();
      } else {
        earlier.advanceTo(first);
      }
    }
    return result;
  }

  public RangeSet subtract(RangeSet other) {
    RangeSet result = new RangeSet();
    Cursor right = other.openCursor();
    for (Cursor left = openCursor(); left.hasNext(); left.advance()) {
      long next = left.first;
      while (next <= left.last) {
        right.advanceTo(next);
        if (next < right.first) {
          result.add(next, Math.min(left.last, right.first - 1));
        }
        next = Math.min(left.last, right.last) + 1;
      }
    }
    return result;
  }

  private void startTail(long first, long last) {
    if (rangeCount > 0) {
      lengths.append(tailFirst - encodedLast);
      lengths.append(tailLast - tailFirst + 1);
      encodedLast = tailLast;
      if (rangeCount % INDEX_STRIDE == 0) {
        appendIndexEntry();
      }
    }
    tailFirst = first;
    tailLast = last;
    rangeCount++;
    cardinality += last - first + 1;
  }

  private void appendIndexEntry() {
    if (indexLength == index.length) {
      index = Arrays.copyOf(index, 2 * (1 + indexLength * 3 / 4));
    }
    index[indexLength++] = encodedLast;
    index[indexLength++] = lengths.getBitCount();
  }

  /** Each pending set has at most half the ranges of its owner, which limits their nesting. */
  private void addPending(long first, long last) {
    if (pending == null) {
      pending = new RangeSet();
    }
    pending.add(first, last);
    if (2 * pending.rangeCount > rangeCount) {
      mergePending();
    }
  }

  private void mergePending() {
    RangeSet additions = pending;
    if (additions != null) {
      pending = null;
      RangeSet merged = union(additions);
      adoptRanges(merged, merged.lengths, merged.index);
    }
  }

  private void adoptRanges(RangeSet source, GammaList sourceLengths, long[] sourceIndex) {
    lengths = sourceLengths;
    index = sourceIndex;
    indexLength = source.indexLength;
    encodedLast = source.encodedLast;
    tailFirst = source.tailFirst;
    tailLast = source.tailLast;
    rangeCount = source.rangeCount;
    cardinality = source.cardinality;
  }

  private Cursor openCursor() {
    mergePending();
    Cursor cursor = new Cursor();
    cursor.advance();
    return cursor;
  }

  /** Holds one range at a time. After the last range, both ends are above {@link #MAX_VALUE}. */
  private final class Cursor implements Iterator<Range> {
    private final GammaList.Reader reader = lengths.openReader();
    private long first;
    private long last = -1;
    private int indexPosition;

    @Override
    public boolean hasNext() {
      return first <= MAX_VALUE;
    }

    void advance() {
      if (last < encodedLast) {
        first = last + reader.readNext();
        last = first + reader.readNext() - 1;
      } else if (last < tailLast) {
        first = tailFirst;
        last = tailLast;
      } else {
        first = Long.MAX_VALUE;
        last = Long.MAX_VALUE;
      }
    }

    /** Moves to the first range that ends at or after {@code value}. */
    void advanceTo(long value) {
      if (value > encodedLast) {
        last = Math.max(last, encodedLast);
      } else {
        for (; indexPosition < indexLength && index[indexPosition] < value; indexPosition += 2) {
          if (index[indexPosition] > last) {
            last = index[indexPosition];
            reader.seek(index[indexPosition + 1]);
          }
        }
      }
      while (last < value) {
        advance();
      }
    }

    @Override
    public Range next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Range range = new Range(first, last);
      advance();
      return range;
    }
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof RangeSet other
        && getCardinality() == other.getCardinality()
        && getCardinality() == intersect(other).getCardinality();
  }

  @Override
  public int hashCode() {
    return Objects.hash(getCardinality(), getRangeCount(), getMaximum());
  }

  @Override
  public String toString() {
    return streamRanges()
        .map(range -> range.first() + ".." + range.last())
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
