package org.lossmeter.recording;

/**
 * The primary before the fault and the primary of the final read.
 *
 * @param newPrimaryAcknowledged whether clients received acks from the new primary
 */
public record FailoverEvidence(
    String oldPrimary,
    long oldTerm,
    String newPrimary,
    long newTerm,
    boolean newPrimaryAcknowledged) {}
