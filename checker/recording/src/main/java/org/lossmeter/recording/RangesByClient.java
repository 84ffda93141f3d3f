package org.lossmeter.recording;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;

/**
 * A map from client ID to a non-empty {@link RangeSet}. Most clients have one range in a round, and
 * a trial has several such maps per round, so a single range is packed into one number. Not
 * thread-safe.
 */
final class RangesByClient {
  private static final int BOUND_BITS = 31;
  private static final long MAX_PACKED_BOUND = (1L << BOUND_BITS) - 1;
  private static final long ABSENT = -1;

  /** Caches no iterator, so that several threads may read the map. */
  private final Long2LongHashMap packed =
      new Long2LongHashMap(0, 0.8f, ABSENT, /* shouldAvoidAllocation= */ false);

  private final Map<Integer, RangeSet> unpacked = new HashMap<>();

  /**
   * Returns an empty set for an unknown client. A change to the result needs {@link #putRanges}.
   */
  RangeSet getRanges(int clientId) {
    long range = packed.get(clientId);
    return range == ABSENT
        ? Objects.requireNonNullElseGet(unpacked.get(clientId), RangeSet::new)
        : RangeSet.of(range >>> BOUND_BITS, range & MAX_PACKED_BOUND);
  }

  /** {@code ranges} must not be empty. */
  void putRanges(int clientId, RangeSet ranges) {
    // Counting the ranges merges pending additions, so a set that is being built is not counted.
    if (!unpacked.containsKey(clientId)
        && ranges.getRangeCount() == 1
        && ranges.getMaximum() <= MAX_PACKED_BOUND) {
      long first = ranges.getMaximum() - ranges.getCardinality() + 1;
      packed.put(clientId, (first << BOUND_BITS) | ranges.getMaximum());
    } else if (unpacked.put(clientId, ranges) == null) {
      packed.remove(clientId);
    }
  }

  boolean isEmpty() {
    return packed.isEmpty() && unpacked.isEmpty();
  }

  /** Returns the client IDs in ascending order. */
  int[] listClientIds() {
    int[] clientIds = new int[packed.size() + unpacked.size()];
    int index = 0;
    for (Long2LongHashMap.KeyIterator keys = packed.keySet().iterator(); keys.hasNext(); ) {
      clientIds[index++] = (int) keys.nextValue();
    }
    for (int clientId : unpacked.keySet()) {
      clientIds[index++] = clientId;
    }
    Arrays.sort(clientIds);
    return clientIds;
  }
}
