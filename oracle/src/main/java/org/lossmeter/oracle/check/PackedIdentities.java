package org.lossmeter.oracle.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** An immutable copy of an {@link IdentitySet} whose size depends only on its number of ranges. */
public final class PackedIdentities {
  /** The inclusive start and the exclusive end of each range, alternately. */
  private final Map<Integer, int[]> boundariesByClient = new HashMap<>();

  PackedIdentities(IdentitySet identities) {
    for (int clientId : identities.listClients()) {
      BitSet sequences = identities.getSequences(clientId);
      IntStream.Builder boundaries = IntStream.builder();
      int start = sequences.nextSetBit(0);
      while (start >= 0) {
        int end = sequences.nextClearBit(start);
        boundaries.add(start).add(end);
        start = sequences.nextSetBit(end);
      }
      boundariesByClient.put(clientId, boundaries.build().toArray());
    }
  }

  IdentitySet unpackIdentities() {
    IdentitySet identities = new IdentitySet();
    boundariesByClient.forEach(
        (clientId, boundaries) -> {
          // The last range first, so that each bit set is allocated once.
          for (int index = boundaries.length - 2; index >= 0; index -= 2) {
            identities.addRange(clientId, boundaries[index], boundaries[index + 1] - 1L);
          }
        });
    return identities;
  }
}
