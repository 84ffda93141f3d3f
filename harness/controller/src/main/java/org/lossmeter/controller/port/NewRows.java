package org.lossmeter.controller.port;

import org.lossmeter.recording.ReadRows;

/**
 * The result of a read under load.
 *
 * @param skippedRowCount the rows from before the cursor that the node has and did not return; 0 if
 *     the read was complete
 * @param logComplete whether the log must hold each row whose write was sent after the cursor
 */
public record NewRows(ReadRows rows, long skippedRowCount, boolean logComplete) {}
