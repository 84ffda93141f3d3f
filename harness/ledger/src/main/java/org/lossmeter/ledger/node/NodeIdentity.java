package org.lossmeter.ledger.node;

/**
 * Identifies one ledger process.
 *
 * @param incarnation rises with each start of the node, on any machine, from 1; it must come from
 *     outside the node's disk
 */
public record NodeIdentity(String attemptId, int nodeIndex, int incarnation) {}
