package org.lossmeter.recording;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;

/**
 * The meaning of client IDs. The first slots are those of the probe load, and the others those of
 * {@code load.application}. A slot's first client has the slot's number, from 1. After its worker's
 * death, it is replaced by one whose ID is higher by a multiple of {@link #countSlots}.
 */
public record ClientSlots(int probeCount, int applicationCount) {
  /** {@code settings} are the recorded settings of a trial. */
  public static ClientSlots of(JsonNode settings) {
    return new ClientSlots(
        settings.at("/load/clients").asInt(Integer.MAX_VALUE),
        settings.at("/load/application_clients").asInt());
  }

  public int countSlots() {
    return probeCount + applicationCount;
  }

  /** {@code slotIndex} counts from 0, and the worker's {@code incarnation} from 1. */
  public int computeClientId(int slotIndex, int incarnation) {
    return Math.toIntExact((incarnation - 1L) * countSlots() + slotIndex + 1);
  }

  public boolean isApplicationClient(int clientId) {
    return clientId > 0 && (clientId - 1) % countSlots() >= probeCount;
  }

  public IdentitySet selectApplicationWrites(IdentitySet writes) {
    IdentitySet clients = new IdentitySet();
    Arrays.stream(writes.getClientIds())
        .filter(this::isApplicationClient)
        .forEach(clientId -> clients.add(clientId, 0, RangeSet.MAX_VALUE));
    return writes.intersect(clients);
  }

  /** The result may be {@code writes} itself. */
  public IdentitySet selectProbeWrites(IdentitySet writes) {
    return applicationCount == 0 ? writes : writes.subtract(selectApplicationWrites(writes));
  }
}
