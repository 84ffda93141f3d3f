package org.lossmeter.recording.scan;

import java.util.Arrays;

/**
 * Numbers the pages of a {@link PagedBitset} in order of first use. It is one sparse,
 * open-addressed table on the 96-bit key (client ID, page index); nested primitive maps took two
 * dependent lookups per row. Not thread-safe.
 */
final class PageTable {
  /** A page: sequence numbers of one client that share all but their low bits. */
  record PageKey(int clientId, long pageIndex) {}

  /** Few keys collide at this density, which keeps the probe loop's branch predictable. */
  private static final int MIN_SLOTS_PER_PAGE = 8;

  static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Holds a page number plus 1, or 0 for an empty slot. */
  private int[] slots = new int[MIN_SLOTS_PER_PAGE];

  private int[] clientIds = new int[1];
  private long[] pageIndexes = new long[1];
  private int pageCount;

  /** Returns a hash whose upper 32 bits depend on both arguments. */
  static long hashKey(int clientId, long pageIndex) {
    return (clientId * FIBONACCI_MULTIPLIER + pageIndex) * FIBONACCI_MULTIPLIER;
  }

  PageKey getKey(int pageNumber) {
    return new PageKey(clientIds[pageNumber], pageIndexes[pageNumber]);
  }

  /** Returns the page's number, assigning the next one to a new page. */
  int resolvePage(int clientId, long pageIndex) {
    int entry = slots[findSlot(clientId, pageIndex)];
    return entry == 0 ? addPage(clientId, pageIndex) : entry - 1;
  }

  private int findSlot(int clientId, long pageIndex) {
    int mask = slots.length - 1;
    int slot = (int) (hashKey(clientId, pageIndex) >>> Integer.SIZE) & mask;
    while (slots[slot] != 0
        && (clientIds[slots[slot] - 1] != clientId || pageIndexes[slots[slot] - 1] != pageIndex)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int addPage(int clientId, long pageIndex) {
    if (pageCount == clientIds.length) {
      doubleCapacity();
    }
    clientIds[pageCount] = clientId;
    pageIndexes[pageCount] = pageIndex;
    slots[findSlot(clientId, pageIndex)] = pageCount + 1;
    return pageCount++;
  }

  private void doubleCapacity() {
    clientIds = Arrays.copyOf(clientIds, 2 * pageCount);
    pageIndexes = Arrays.copyOf(pageIndexes, 2 * pageCount);
    slots = new int[2 * slots.length];
    for (int pageNumber = 0; pageNumber < pageCount; pageNumber++) {
      slots[findSlot(clientIds[pageNumber], pageIndexes[pageNumber])] = pageNumber + 1;
    }
  }
}
