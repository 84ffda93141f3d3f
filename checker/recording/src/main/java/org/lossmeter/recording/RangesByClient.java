package org.lossmeter.recording;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map from client ID to a non-empty {@link RangeSet}, in pages of consecutive IDs. Most clients
 * have one range in a round, and a trial has several such maps per round, so a single range is
 * packed into one number. Not thread-safe.
 */
final class RangesByClient {
  private static final int BOUND_BITS = 31;
  private static final long MAX_PACKED_BOUND = (1L << BOUND_BITS) - 1;
  private static final int PAGE_SIZE = Long.SIZE;
  private static final int SLOT_MASK = PAGE_SIZE - 1;

  private static final class Page {
    /** One bit for each slot that is in use. */
    private long usedSlots;

    private final long[] packed = new long[PAGE_SIZE];
    private final @Nullable RangeSet[] unpacked = new RangeSet[PAGE_SIZE];
  }

  /** The client ID of slot 0 in each page, in ascending order. */
  private int[] firstClientIds = {};

  private final List<Page> pages = new ArrayList<>();

  /**
   * Returns an empty set for an unknown client. A change to the result needs {@link #putRanges}.
   */
  RangeSet getRanges(int clientId) {
    int index = findPage(clientId);
    int slot = clientId & SLOT_MASK;
    if (index < 0 || (pages.get(index).usedSlots & (1L << slot)) == 0) {
      return new RangeSet();
    }
    Page page = pages.get(index);
    RangeSet unpacked = page.unpacked[slot];
    return unpacked != null
        ? unpacked
        : RangeSet.of(page.packed[slot] >>> BOUND_BITS, page.packed[slot] & MAX_PACKED_BOUND);
  }

  /** {@code ranges} must not be empty. */
  void putRanges(int clientId, RangeSet ranges) {
    int index = findPage(clientId);
    Page page = index >= 0 ? pages.get(index) : insertPage(-index - 1, clientId & ~SLOT_MASK);
    int slot = clientId & SLOT_MASK;
    page.usedSlots |= 1L << slot;
    // Counting the ranges merges pending additions, so a set that is being built is not counted.
    if (page.unpacked[slot] == null
        && ranges.getRangeCount() == 1
        && ranges.getMaximum() <= MAX_PACKED_BOUND) {
      long first = ranges.getMaximum() - ranges.getCardinality() + 1;
      page.packed[slot] = (first << BOUND_BITS) | ranges.getMaximum();
    } else {
      page.unpacked[slot] = ranges;
    }
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** Returns the client IDs in ascending order. */
  int[] listClientIds() {
    int[] clientIds = new int[pages.size() * PAGE_SIZE];
    int count = 0;
    for (int index = 0; index < pages.size(); index++) {
      for (long slots = pages.get(index).usedSlots; slots != 0; slots &= slots - 1) {
        clientIds[count++] = firstClientIds[index] + Long.numberOfTrailingZeros(slots);
      }
    }
    return Arrays.copyOf(clientIds, count);
  }

  private int findPage(int clientId) {
    return Arrays.binarySearch(firstClientIds, clientId & ~SLOT_MASK);
  }

  private Page insertPage(int index, int firstClientId) {
    firstClientIds = Arrays.copyOf(firstClientIds, pages.size() + 1);
    System.arraycopy(firstClientIds, index, firstClientIds, index + 1, pages.size() - index);
    firstClientIds[index] = firstClientId;
    pages.add(index, new Page());
    return pages.get(index);
  }
}
