package org.lossmeter.controller.port;

import org.lossmeter.recording.LossBounds;

/**
 * The ledger entries that hold the rows of a read under load.
 *
 * @param endIndex exclusive
 * @param complete false if the rows from before the cursor were skipped
 * @param loss the round's acks that the rows lack, without those of dead workers. No count depends
 *     on it
 */
public record StoredRows(
    String stream, long firstIndex, long endIndex, boolean complete, LossBounds loss) {}
