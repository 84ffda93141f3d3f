package org.lossmeter.rules.trial;

import java.util.Map;
import java.util.Optional;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.RangeSet;

/** Finds the <em>cut</em> of a read: the writes that had their outcome before it began. */
public final class Cuts {
  private Cuts() {}

  /**
   * Returns the cut of the read whose markers by client ID are {@code markers}; empty unless each
   * of the {@code slotCount} {@link ClientSlots} has one. A slot's client is replaced, after its
   * death, by one whose ID is higher by a multiple of {@code slotCount}.
   */
  public static Optional<IdentitySet> findCut(Map<Integer, Marker> markers, int slotCount) {
    IdentitySet cut = new IdentitySet();
    for (Marker marker : markers.values()) {
      if (marker.before() > 0) {
        cut.add(marker.clientId(), 1, marker.before());
      }
      for (int deadId = marker.clientId() - slotCount;
          deadId > 0 && !markers.containsKey(deadId);
          deadId -= slotCount) {
        cut.add(deadId, 1, RangeSet.MAX_VALUE);
      }
    }
    long markedSlotCount = markers.keySet().stream().map(id -> id % slotCount).distinct().count();
    return markedSlotCount == slotCount ? Optional.of(cut) : Optional.empty();
  }
}
