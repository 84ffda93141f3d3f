package org.lossmeter.recording.scan;

import java.util.Arrays;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RangeSet;

/**
 * Collects identities from many threads and detects those added more than once.
 *
 * <p>Each bitset page belongs to one stripe, chosen by a hash of client ID and page index, so one
 * busy client spreads over all stripes. An {@link Inserter} combines identities into words, batches
 * those by stripe and takes the stripe's lock once per batch. There is one copy of the bits,
 * whatever the thread count.
 */
public final class StripedIdentitySet {
  private static final int STRIPE_BITS = 6;
  private static final int STRIPE_COUNT = 1 << STRIPE_BITS;

  /** Not a power of two, so that the stripes' write positions do not share CPU cache sets. */
  private static final int BATCH_SIZE = 136;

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

  /** One thread's access to the set. Not thread-safe. */
  public final class Inserter {
    private final IdentityBuffer buffer = new IdentityBuffer();
    private final int[] clientIds = new int[STRIPE_COUNT * BATCH_SIZE];
    private final long[] sequences = new long[STRIPE_COUNT * BATCH_SIZE];
    private final long[] words = new long[STRIPE_COUNT * BATCH_SIZE];
    private final int[] batchLengths = new int[STRIPE_COUNT];
    private long insertedCount;

    private Inserter() {}

    /** Adds an identity whose {@code sequence} is between 0 and {@link RangeSet#MAX_VALUE}. */
    public void add(int clientId, long sequence) {
      if (!buffer.tryAdd(clientId, sequence)) {
        insertWord(clientId, sequence, 1L << sequence);
        if (buffer.isFull()) {
          buffer.drainTo(this::insertWord);
        }
      }
    }

    /** Inserts the buffered identities and returns the number of identities added so far. */
    public long flush() {
      buffer.drainTo(this::insertWord);
      for (int stripeIndex = 0; stripeIndex < STRIPE_COUNT; stripeIndex++) {
        flushBatch(stripeIndex);
      }
      return insertedCount;
    }

    private void insertWord(int clientId, long sequence, long bits) {
      long hash = PageTable.hashKey(clientId, sequence >>> PagedBitset.PAGE_SHIFT);
      int stripeIndex = (int) (hash >>> (Long.SIZE - STRIPE_BITS));
      int index = stripeIndex * BATCH_SIZE + batchLengths[stripeIndex];
      clientIds[index] = clientId;
      sequences[index] = sequence;
      words[index] = bits;
      insertedCount += Long.bitCount(bits);
      if (++batchLengths[stripeIndex] == BATCH_SIZE) {
        flushBatch(stripeIndex);
      }
    }

    private void flushBatch(int stripeIndex) {
      int start = stripeIndex * BATCH_SIZE;
      Stripe stripe = stripes[stripeIndex];
      synchronized (stripe) {
        for (int index = start; index < start + batchLengths[stripeIndex]; index++) {
          long repeatedBits =
              stripe.identities.addWord(clientIds[index], sequences[index], words[index]);
          if (repeatedBits != 0) {
            stripe.duplicates.addWord(clientIds[index], sequences[index], repeatedBits);
          }
        }
      }
      batchLengths[stripeIndex] = 0;
    }
  }
}
