package org.lossmeter.core.scan;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.core.IdentitySet;
import org.lossmeter.core.scan.PageTable.PageKey;

/**
 * One bit per identity, in uncompressed pages that are allocated on first use. All threads set bits
 * in the same pages, atomically. See journal/reconciliation.md for the alternatives.
 */
public final class PagedBitset {
  /** A page holds 2^15 sequence numbers of one client in 4 KiB. */
  private static final int PAGE_SHIFT = 15;

  private static final int WORD_SHIFT = 6;
  private static final int WORDS_PER_PAGE = 1 << (PAGE_SHIFT - WORD_SHIFT);
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private final Map<PageKey, long[]> pages =
      new TreeMap<>(
          Comparator.comparingInt(PageKey::clientId).thenComparingLong(PageKey::pageIndex));

  /** Returns a new inserter, for use by one thread at a time. */
  public Inserter createInserter() {
    return new Inserter();
  }

  /** Returns the identities added. The last use of every inserter must happen before this call. */
  public synchronized IdentitySet convertToRanges() {
    IdentitySet identities = new IdentitySet();
    pages.forEach((key, page) -> addRuns(key, BitSet.valueOf(page), identities));
    return identities;
  }

  private synchronized long[] resolvePage(PageKey key) {
    return pages.computeIfAbsent(key, absentKey -> new long[WORDS_PER_PAGE]);
  }

  private static void addRuns(PageKey key, BitSet bits, IdentitySet identities) {
    long baseSequence = key.pageIndex() << PAGE_SHIFT;
    int start = bits.nextSetBit(0);
    while (start >= 0) {
      int end = bits.nextClearBit(start);
      identities.add(key.clientId(), baseSequence + start, baseSequence + end - 1);
      start = bits.nextSetBit(end);
    }
  }

  /** Remembers the pages that one thread has used, to find them without a lock. Not thread-safe. */
  public final class Inserter {
    private final PageTable pageTable = new PageTable(PagedBitset.this::resolvePage);

    private Inserter() {}

    /** Sets the bit of a non-negative {@code sequence} and returns false if it was already set. */
    public boolean add(int clientId, long sequence) {
      long[] page = pageTable.resolvePage(clientId, sequence >>> PAGE_SHIFT);
      int wordIndex = (int) (sequence >>> WORD_SHIFT) & (WORDS_PER_PAGE - 1);
      long mask = 1L << sequence;
      return ((long) WORD.getAndBitwiseOr(page, wordIndex, mask) & mask) == 0;
    }
  }
}
