package org.lossmeter.recording;

/**
 * Shows that the fault hit a database under load. The window runs from 5 s before the first fault
 * step to the promotion.
 *
 * @param windowOfferedSlots slots sent, plus slots skipped because the database was unreachable
 * @param skippedSlots slots of the whole load that passed while their client had no connection
 * @param ledgerStallMillis time for which ledger backpressure stopped clients
 */
public record LoadEvidence(
    long acknowledgedBeforeFault,
    long windowScheduledSlots,
    long windowOfferedSlots,
    long skippedSlots,
    long ledgerStallMillis) {}
