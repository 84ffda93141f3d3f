package org.lossmeter.simulation.trial;

import java.util.Collection;
import java.util.Objects;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowScan;

/** Packs a write's client ID and sequence number into one integer. */
final class Identities {
  private static final int SEQUENCE_BITS = 16;

  private Identities() {}

  static int encodeWriteId(int clientId, int sequence) {
    return (clientId << SEQUENCE_BITS) | Objects.checkIndex(sequence, 1 << SEQUENCE_BITS);
  }

  static int getClientId(int writeId) {
    return writeId >> SEQUENCE_BITS;
  }

  static int getSequence(int writeId) {
    return writeId % (1 << SEQUENCE_BITS);
  }

  static RowScan createScan(Collection<Integer> writeIds) {
    IdentitySet identities = new IdentitySet();
    writeIds.stream()
        .sorted()
        .forEach(id -> identities.add(getClientId(id), getSequence(id), getSequence(id)));
    return RowScan.of(identities);
  }
}
