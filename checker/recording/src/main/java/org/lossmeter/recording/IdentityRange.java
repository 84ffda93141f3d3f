package org.lossmeter.recording;

/** Consecutive sequence numbers of one client, both ends inclusive. */
public record IdentityRange(int clientId, long firstSequence, long lastSequence) {
  public long countWrites() {
    return lastSequence - firstSequence + 1;
  }
}
