package org.lossmeter.recording;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.lossmeter.common.Event;

/**
 * Everything that a trial's result is computed from.
 *
 * @param log {@link RowScan#empty()} unless {@link TrialRecord#logReadable()}
 */
public record Recording(
    TrialRecord trial,
    List<Event> events,
    Outcomes outcomes,
    List<Marker> markers,
    RowScan state,
    RowScan log) {
  public Recording {
    events = List.copyOf(events);
    markers =
        markers.stream()
            .sorted(
                Comparator.comparingInt(Marker::clientId)
                    .thenComparingLong(Marker::before)
                    .thenComparing(Marker::step))
            .toList();
  }

  /** Returns a recording without writes, for a {@code trial} that states its invalidity. */
  public static Recording createInvalid(TrialRecord trial, List<Event> events) {
    return createInvalid(trial, events, new Outcomes(), List.of());
  }

  /** Returns an invalid recording that keeps the sealed ledger's content. It gives no count. */
  public static Recording createInvalid(
      TrialRecord trial, List<Event> events, Outcomes outcomes, List<Marker> markers) {
    if (trial.invalidity() == null) {
      throw new IllegalArgumentException(
          "trial.invalidity is null for attempt " + trial.attemptId());
    }
    return new Recording(trial, events, outcomes, markers, RowScan.empty(), RowScan.empty());
  }

  /**
   * Returns the marker of the reference step by client ID; the earliest, if a client has several.
   */
  public Map<Integer, Marker> indexReferenceMarkers() {
    return markers.stream()
        .filter(marker -> marker.step().equals(Marker.REFERENCE_STEP))
        .collect(Collectors.toMap(Marker::clientId, marker -> marker, (earlier, later) -> earlier));
  }
}
