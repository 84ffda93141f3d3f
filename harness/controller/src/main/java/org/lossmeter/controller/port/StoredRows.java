package org.lossmeter.controller.port;

/**
 * The ledger entries that hold the rows of a read under load, or a large value of the controller's
 * log.
 *
 * @param endIndex exclusive
 */
public record StoredRows(String stream, long firstIndex, long endIndex) {}
