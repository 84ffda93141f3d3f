package org.lossmeter.adapter;

import org.lossmeter.recording.IdentitySet;

/**
 * The state rows that a node has, once each, and that {@link RowReader#readRound} passed to no
 * sink.
 *
 * @param olderRowCount see {@link RowReader#countOlderRows}
 * @param newRows the others, which {@link RowReader#takeCursor} has already read
 * @param logComplete whether the log that was read is known to be whole from the cursor on
 */
public record SkippedRows(long olderRowCount, IdentitySet newRows, boolean logComplete) {
  public SkippedRows(long olderRowCount, IdentitySet newRows) {
    this(olderRowCount, newRows, /* logComplete= */ false);
  }

  public SkippedRows markLogComplete() {
    return new SkippedRows(olderRowCount, newRows, /* logComplete= */ true);
  }
}
