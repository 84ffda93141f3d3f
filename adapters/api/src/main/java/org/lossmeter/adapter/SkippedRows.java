package org.lossmeter.adapter;

import org.lossmeter.recording.IdentitySet;

/**
 * The state rows that a node has, once each, and that {@link RowReader#readRound} passed to no
 * sink.
 *
 * @param olderRowCount see {@link RowReader#countOlderRows}
 * @param newRows the others, which {@link RowReader#takeCursor} has already read
 */
public record SkippedRows(long olderRowCount, IdentitySet newRows) {}
