package org.lossmeter.core.scan;

/**
 * One thread's identities on their way into shared bitsets. Inserting them in batches keeps the
 * atomic instructions, which are memory barriers, out of the loop that checks rows. Not
 * thread-safe.
 */
public final class IdentityBuffer {
  private static final int CAPACITY = 256;

  private final PagedBitset.Inserter identities;
  private final PagedBitset.Inserter duplicates;
  private final int[] clientIds = new int[CAPACITY];
  private final long[] sequences = new long[CAPACITY];
  private int length;
  private long insertedCount;

  /** An identity that is already in {@code identities} is added to {@code duplicates}. */
  public IdentityBuffer(PagedBitset identities, PagedBitset duplicates) {
    this.identities = identities.createInserter();
    this.duplicates = duplicates.createInserter();
  }

  /** Adds an identity whose {@code sequence} is not negative. */
  public void add(int clientId, long sequence) {
    clientIds[length] = clientId;
    sequences[length] = sequence;
    if (++length == CAPACITY) {
      flush();
    }
  }

  /** Inserts the pending identities and returns the number added so far. */
  public long flush() {
    for (int index = 0; index < length; index++) {
      if (!identities.add(clientIds[index], sequences[index])) {
        duplicates.add(clientIds[index], sequences[index]);
      }
    }
    insertedCount += length;
    length = 0;
    return insertedCount;
  }
}
