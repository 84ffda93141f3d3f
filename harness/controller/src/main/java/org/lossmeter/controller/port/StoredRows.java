package org.lossmeter.controller.port;

/**
 * The ledger entries that hold the rows of a read under load.
 *
 * @param endIndex exclusive
 */
public record StoredRows(String stream, long firstIndex, long endIndex) {}
