package org.lossmeter.control;

/** The cumulative counters of all workers, and their current ledger backlog. */
public record LoadSample(
    long elapsedMillis, long sent, long acknowledged, long ledgerBacklogBytes) {}
