package org.lossmeter.recording;

/**
 * Consecutive writes of one client with the same outcome, both ends inclusive.
 *
 * @param node the database node that the writes were sent to, or an empty string if unknown
 */
public record OutcomeRange(
    int clientId, long firstSequence, long lastSequence, Outcome outcome, String node) {}
