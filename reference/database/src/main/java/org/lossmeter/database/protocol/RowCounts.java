package org.lossmeter.database.protocol;

/**
 * The reply to {@code COUNTROWS}, as JSON. It takes time proportional to the number of keys.
 *
 * @param applied the number of rows that the node's applied log position includes
 * @param stored the sum of the lengths of its lists
 * @param older the stored rows that a {@code SNAPSHOT} of the state from the given position skips
 */
public record RowCounts(long applied, long stored, long older) {}
