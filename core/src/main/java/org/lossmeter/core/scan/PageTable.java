package org.lossmeter.core.scan;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One thread's index of the pages of a {@link PagedBitset}. It is one sparse, open-addressed table
 * on the 96-bit key (client ID, page index); nested primitive maps took two dependent lookups per
 * row. Not thread-safe.
 */
final class PageTable {
  /** A page: sequence numbers of one client that share all but their low bits. */
  record PageKey(int clientId, long pageIndex) {}

  /** Few keys collide at this density, which keeps the probe loop's branch predictable. */
  private static final int MIN_SLOTS_PER_PAGE = 8;

  private static final int INITIAL_SLOT_COUNT = 1 << 15;
  private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final class Entry {
    private final int clientId;
    private final long pageIndex;
    private final long[] page;

    Entry(int clientId, long pageIndex, long[] page) {
      this.clientId = clientId;
      this.pageIndex = pageIndex;
      this.page = page;
    }
  }

  private final Function<PageKey, long[]> pageSource;
  private @Nullable Entry[] slots = new Entry[INITIAL_SLOT_COUNT];
  private int pageCount;

  PageTable(Function<PageKey, long[]> pageSource) {
    this.pageSource = pageSource;
  }

  /** Returns the page, taking it from the page source on first use. */
  long[] resolvePage(int clientId, long pageIndex) {
    Entry entry = slots[computeHomeSlot(clientId, pageIndex)];
    return entry != null && entry.clientId == clientId && entry.pageIndex == pageIndex
        ? entry.page
        : findOrAddPage(clientId, pageIndex);
  }

  private int computeHomeSlot(int clientId, long pageIndex) {
    long hash = (clientId * FIBONACCI_MULTIPLIER + pageIndex) * FIBONACCI_MULTIPLIER;
    return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
  }

  private long[] findOrAddPage(int clientId, long pageIndex) {
    int slot = findSlot(clientId, pageIndex);
    Entry entry = slots[slot];
    if (entry == null) {
      entry = new Entry(clientId, pageIndex, pageSource.apply(new PageKey(clientId, pageIndex)));
      slots[slot] = entry;
      if (++pageCount > slots.length / MIN_SLOTS_PER_PAGE) {
        doubleCapacity();
      }
    }
    return entry.page;
  }

  private int findSlot(int clientId, long pageIndex) {
    int slot = computeHomeSlot(clientId, pageIndex);
    for (Entry entry = slots[slot];
        entry != null && (entry.clientId != clientId || entry.pageIndex != pageIndex);
        entry = slots[slot]) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void doubleCapacity() {
    @Nullable Entry[] oldSlots = slots;
    slots = new Entry[2 * oldSlots.length];
    for (Entry entry : oldSlots) {
      if (entry != null) {
        slots[findSlot(entry.clientId, entry.pageIndex)] = entry;
      }
    }
  }
}
