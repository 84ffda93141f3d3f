package org.lossmeter.ledger.protocol;

/**
 * Upper bounds on the intervals during which no majority of nodes was in contact.
 *
 * @param longestGapNanos bounds every gap from the ledger's start to the latest known contact
 * @param ageNanos bounds the time from that contact to the creation of this record
 */
public record ContactEvidence(long longestGapNanos, long ageNanos) {
  /** Returns the bound on all gaps, including the one that may still be open. */
  public long getGapBoundNanos() {
    return Math.max(longestGapNanos, ageNanos);
  }
}
