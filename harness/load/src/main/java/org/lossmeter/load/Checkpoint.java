package org.lossmeter.load;

/** A committed prefix of a worker's ledger stream. The stream continues after it. */
public record Checkpoint(String stream, long entryCount) {}
