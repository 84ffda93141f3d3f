package org.lossmeter.rules.trial;

import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ReadRows;

/**
 * The rows up to the last finished round's cut that its primary had. The next round's primaries
 * must have them too. Immutable.
 */
public record VerifiedRows(IdentitySet identities) {
  public static VerifiedRows createEmpty() {
    return new VerifiedRows(new IdentitySet());
  }

  /**
   * Returns how many of these rows a node has that returned {@code rows} and skipped {@code
   * skippedRowCount}.
   */
  public long countOlderRows(ReadRows rows, long skippedRowCount) {
    IdentitySet state = rows.state().valid();
    return skippedRowCount + state.getCardinality() - state.subtract(identities).getCardinality();
  }

  /**
   * Returns whether a read that skipped rows must be repeated completely, to find which are
   * missing.
   */
  public boolean needsCompleteRead(ReadRows rows, long skippedRowCount) {
    return skippedRowCount != 0
        && countOlderRows(rows, skippedRowCount) != identities.getCardinality();
  }

  /** Returns what the recording keeps of a read: its difference from these rows. */
  public ReadRows omitOlderRows(ReadRows rows, long skippedRowCount) {
    IdentitySet state = rows.state().valid();
    IdentitySet missing = skippedRowCount == 0 ? identities.subtract(state) : new IdentitySet();
    IdentitySet omitted = missing.isEmpty() ? identities : identities.subtract(missing);
    return new ReadRows(
        rows.state().withValid(state.subtract(omitted)),
        rows.log().withValid(rows.log().valid().subtract(omitted)),
        missing);
  }

  /**
   * Returns the verified rows after a round whose settled primary gave the {@code recorded} rows.
   */
  public VerifiedRows addRound(ReadRows recorded, IdentitySet cut) {
    IdentitySet kept =
        recorded.missing().isEmpty() ? identities : identities.subtract(recorded.missing());
    return new VerifiedRows(kept.union(recorded.state().valid().intersect(cut)));
  }
}
