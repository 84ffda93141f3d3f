package org.lossmeter.recording.scan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.scan.PageTable.PageKey;

/**
 * One bit per identity, in uncompressed pages that grow with their highest sequence number. Not
 * thread-safe. See journal/reconciliation.md for the comparison with compressed bitmaps.
 */
final class PagedBitset {
  /** A page holds 2^15 sequence numbers of one client in up to 4 KiB. */
  static final int PAGE_SHIFT = 15;

  static final int WORD_SHIFT = 6;
  private static final int WORDS_PER_PAGE = 1 << (PAGE_SHIFT - WORD_SHIFT);

  private final PageTable pageTable = new PageTable();
  private long[][] pages = new long[1][];
  private int pageCount;

  /**
   * Sets {@code bits} in the word that holds {@code sequence}, and returns those that were already
   * set.
   */
  long addWord(int clientId, long sequence, long bits) {
    int pageNumber = pageTable.resolvePage(clientId, sequence >>> PAGE_SHIFT);
    if (pageNumber == pageCount) {
      allocatePage();
    }
    long[] words = pages[pageNumber];
    int wordIndex = (int) (sequence >>> WORD_SHIFT) & (WORDS_PER_PAGE - 1);
    if (wordIndex >= words.length) {
      words = Arrays.copyOf(words, 2 * Integer.highestOneBit(wordIndex));
      pages[pageNumber] = words;
    }
    long word = words[wordIndex];
    words[wordIndex] = word | bits;
    return word & bits;
  }

  /** Converts {@code bitsets}, which must have no page in common, to ranges. */
  static IdentitySet convertToRanges(List<PagedBitset> bitsets) {
    SortedMap<PageKey, long[]> pages =
        new TreeMap<>(
            Comparator.comparingInt(PageKey::clientId).thenComparingLong(PageKey::pageIndex));
    for (PagedBitset bitset : bitsets) {
      for (int pageNumber = 0; pageNumber < bitset.pageCount; pageNumber++) {
        pages.put(bitset.pageTable.getKey(pageNumber), bitset.pages[pageNumber]);
      }
    }
    IdentitySet identities = new IdentitySet();
    pages.forEach((key, page) -> addRuns(key, BitSet.valueOf(page), identities));
    return identities;
  }

  private void allocatePage() {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount++] = new long[1];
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
}
