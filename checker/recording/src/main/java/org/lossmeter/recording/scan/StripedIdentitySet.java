package org.lossmeter.recording.scan;

import java.util.Arrays;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RangeSet;

/**
 * Collects identities from many threads and detects those added more than once.
 *
 * <p>Each bitset page belongs to one stripe, chosen by a hash of client ID and page index, so one
 * busy client spreads over all stripes. An {@link Inserter} buffers identities and takes a stripe's
 * lock once per word of 64. There is one copy of the bits, whatever the thread count.
 */
public final class StripedIdentitySet {
  private static final int STRIPE_BITS = 6;
  private static final int STRIPE_COUNT = 1 << STRIPE_BITS;

  private final Stripe[] stripes =
      Stream.generate(Stripe::new).limit(STRIPE_COUNT).toArray(Stripe[]::new);

  /** Returns a new inserter, for use by one thread at a time. */
  public Inserter createInserter() {
    return new Inserter();
  }

  /** Returns the identities added. Call after every inserter is flushed. */
  public IdentitySet getIdentities() {
    return PagedBitset.convertToRanges(
        Arrays.stream(stripes).map(stripe -> stripe.identities).toList());
  }

  /** Returns the identities added more than once. Call after every inserter is flushed. */
  public IdentitySet getDuplicates() {
    return PagedBitset.convertToRanges(
        Arrays.stream(stripes).map(stripe -> stripe.duplicates).toList());
  }

  private static final class Stripe {
    private final PagedBitset identities = new PagedBitset();
    private final PagedBitset duplicates = new PagedBitset();
  }

  private void addWord(int clientId, long sequence, long bits) {
    long hash = PageTable.hashKey(clientId, sequence >>> PagedBitset.PAGE_SHIFT);
    Stripe stripe = stripes[(int) (hash >>> (Long.SIZE - STRIPE_BITS))];
    synchronized (stripe) {
      long repeatedBits = stripe.identities.addWord(clientId, sequence, bits);
      if (repeatedBits != 0) {
        stripe.duplicates.addWord(clientId, sequence, repeatedBits);
      }
    }
  }

  /** One thread's access to the set. Not thread-safe. */
  public final class Inserter {
    private final IdentityBuffer buffer = new IdentityBuffer();
    private long insertedCount;

    private Inserter() {}

    /** Adds an identity whose {@code sequence} is between 0 and {@link RangeSet#MAX_VALUE}. */
    public void add(int clientId, long sequence) {
      if (!buffer.tryAdd(clientId, sequence)) {
        insertWord(clientId, sequence, 1L << sequence);
        if (buffer.isFull()) {
          flush();
        }
      }
    }

    /** Inserts the buffered identities and returns the number of identities added so far. */
    public long flush() {
      buffer.drainTo(this::insertWord);
      return insertedCount;
    }

    private void insertWord(int clientId, long sequence, long bits) {
      addWord(clientId, sequence, bits);
      insertedCount += Long.bitCount(bits);
    }
  }
}
