package org.lossmeter.recording;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of write identities: sequence numbers by client ID. Set operations return a new set. Not
 * thread-safe.
 */
public final class IdentitySet {
  private final RangesByClient rangesByClient = new RangesByClient();

  public void add(int clientId, long first, long last) {
    RangeSet ranges = getRanges(clientId);
    ranges.add(first, last);
    rangesByClient.putRanges(clientId, ranges);
  }

  public void addRanges(IdentitySet other) {
    other
        .streamRanges()
        .forEach(range -> add(range.clientId(), range.firstSequence(), range.lastSequence()));
  }

  /** Adds the members of {@code other}, and shares its range set for each client that is new. */
  void addAll(IdentitySet other) {
    for (int clientId : other.getClientIds()) {
      RangeSet own = getRanges(clientId);
      rangesByClient.putRanges(
          clientId,
          own.isEmpty() ? other.getRanges(clientId) : own.union(other.getRanges(clientId)));
    }
  }

  /**
   * Returns the client's sequence numbers, empty for an unknown client. Callers must not modify
   * them.
   */
  public RangeSet getRanges(int clientId) {
    return rangesByClient.getRanges(clientId);
  }

  /** Returns the IDs of the clients that have a member, in ascending order. */
  public int[] getClientIds() {
    return rangesByClient.listClientIds();
  }

  public long getCardinality() {
    return streamRangeSets().mapToLong(RangeSet::getCardinality).reduce(0, Math::addExact);
  }

  public long getRangeCount() {
    return streamRangeSets().mapToLong(RangeSet::getRangeCount).sum();
  }

  public boolean isEmpty() {
    return rangesByClient.isEmpty();
  }

  public boolean contains(int clientId, long sequence) {
    return getRanges(clientId).contains(sequence);
  }

  /** Decodes the ranges lazily, ordered by client ID and sequence number. */
  public Stream<IdentityRange> streamRanges() {
    RangeCursor cursor = new RangeCursor();
    return Stream.iterate(cursor.pollRange(), Objects::nonNull, previous -> cursor.pollRange());
  }

  /** Replaces {@link Stream#flatMap}, whose iterator would buffer all ranges of a client. */
  private final class RangeCursor {
    private final Iterator<Integer> clientIds = Arrays.stream(getClientIds()).iterator();
    private Iterator<RangeSet.Range> ranges = Collections.emptyIterator();
    private int clientId;

    @Nullable IdentityRange pollRange() {
      if (!ranges.hasNext()) {
        if (!clientIds.hasNext()) {
          return null;
        }
        clientId = clientIds.next();
        ranges = getRanges(clientId).iterateRanges();
      }
      RangeSet.Range range = ranges.next();
      return new IdentityRange(clientId, range.first(), range.last());
    }
  }

  /**
   * Merges pairwise, so that each range is copied only a logarithmic number of times. The result
   * may be an element of {@code sets}.
   */
  public static IdentitySet unionAll(List<IdentitySet> sets) {
    int middle = sets.size() / 2;
    return middle == 0
        ? sets.stream().findFirst().orElseGet(IdentitySet::new)
        : unionAll(sets.subList(0, middle)).union(unionAll(sets.subList(middle, sets.size())));
  }

  public IdentitySet union(IdentitySet other) {
    int[] clientIds =
        IntStream.concat(
                Arrays.stream(getClientIds()),
                Arrays.stream(other.getClientIds()).filter(id -> getRanges(id).isEmpty()))
            .toArray();
    return combineWith(other, clientIds, RangeSet::union);
  }

  public IdentitySet intersect(IdentitySet other) {
    return combineWith(other, other.isEmpty() ? new int[0] : getClientIds(), RangeSet::intersect);
  }

  public IdentitySet subtract(IdentitySet other) {
    return combineWith(other, getClientIds(), RangeSet::subtract);
  }

  /**
   * Splits this set in one pass into {@code prefixes.size() + 1} parts. Each client's part ends at
   * its largest member in the prefix of that index, and the last part holds the remainder. Callers
   * must not modify the parts.
   */
  public List<IdentitySet> splitAt(List<IdentitySet> prefixes) {
    if (prefixes.isEmpty()) {
      return List.of(this);
    }
    List<IdentitySet> parts =
        Stream.generate(IdentitySet::new).limit(prefixes.size() + 1L).toList();
    for (int clientId : getClientIds()) {
      RangeSet ranges = getRanges(clientId);
      IntToLongFunction findEnd =
          index ->
              index == prefixes.size()
                  ? RangeSet.MAX_VALUE
                  : prefixes.get(index).getRanges(clientId).getMaximum();
      int index = 0;
      long end = findEnd.applyAsLong(index);
      for (Iterator<RangeSet.Range> iterator = ranges.iterateRanges(); iterator.hasNext(); ) {
        RangeSet.Range range = iterator.next();
        for (long first = range.first(); first <= range.last(); first = end + 1) {
          while (end < first) {
            end = findEnd.applyAsLong(++index);
          }
          parts.get(index).add(clientId, first, Math.min(range.last(), end));
        }
      }
    }
    return parts;
  }

  private Stream<RangeSet> streamRangeSets() {
    return Arrays.stream(getClientIds()).mapToObj(this::getRanges);
  }

  private IdentitySet combineWith(
      IdentitySet other, int[] clientIds, BinaryOperator<RangeSet> operation) {
    IdentitySet result = new IdentitySet();
    for (int clientId : clientIds) {
      RangeSet ranges = operation.apply(getRanges(clientId), other.getRanges(clientId));
      if (!ranges.isEmpty()) {
        result.rangesByClient.putRanges(clientId, ranges);
      }
    }
    return result;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof IdentitySet other
        && Arrays.equals(getClientIds(), other.getClientIds())
        && streamRangeSets().toList().equals(other.streamRangeSets().toList());
  }

  @Override
  public int hashCode() {
    return streamRangeSets().toList().hashCode();
  }

  @Override
  public String toString() {
    return Arrays.stream(getClientIds())
        .mapToObj(clientId -> clientId + "=" + getRanges(clientId))
        .collect(Collectors.joining(", ", "{", "}"));
  }
}
