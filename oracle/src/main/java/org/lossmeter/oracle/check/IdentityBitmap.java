package org.lossmeter.oracle.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Collects identities that arrive in any order, at one bit each. Not thread-safe. */
final class IdentityBitmap {
  private final Map<Integer, BitSet> sequencesByClient = new HashMap<>();

  void addIdentity(int clientId, long sequence) {
    sequencesByClient
        .computeIfAbsent(clientId, unused -> new BitSet())
        .set(Math.toIntExact(sequence));
  }

  IdentitySet toIdentitySet() {
    IdentitySet identities = new IdentitySet();
    sequencesByClient.forEach(
        (clientId, sequences) -> {
          int start = sequences.nextSetBit(0);
          while (start >= 0) {
            int end = sequences.nextClearBit(start);
            identities.addRange(clientId, start, end - 1L);
            start = sequences.nextSetBit(end);
          }
        });
    return identities;
  }
}
