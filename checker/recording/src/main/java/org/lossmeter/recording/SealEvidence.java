package org.lossmeter.recording;

import java.util.List;

/**
 * The ledger's decided seal.
 *
 * @param quorumTimeoutMillis the gap in majority contact that invalidates the attempt
 * @param longestQuorumGapMillis the longest gap that the ledger nodes measured
 */
public record SealEvidence(
    long epoch, List<SealedStream> streams, long quorumTimeoutMillis, long longestQuorumGapMillis) {
  public SealEvidence {
    streams = List.copyOf(streams);
  }
}
