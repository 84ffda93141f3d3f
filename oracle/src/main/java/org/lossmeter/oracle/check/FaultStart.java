package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * The start of a trial's first step on the tap's clock.
 *
 * @param startMillis the latest time that is known to precede the step's effect
 * @param primary the node that gave the trial's first ack
 */
record FaultStart(long loadStartMillis, long startMillis, String primary) {
  /**
   * Takes the latest of {@code fault.at}, the last write under the step's {@code markers}, and
   * {@code observedMillis}. Markers alone would hide an idle period. Empty if no write had an ack.
   */
  static Optional<FaultStart> locateFault(
      JsonNode settings, WireHistory wire, Map<Integer, Marker> markers, long observedMillis) {
    long loadStartMillis = wire.streamRanges().mapToLong(WriteRange::sentMillis).min().orElse(0);
    JsonNode offset = settings.at("/fault/at");
    long plannedMillis =
        loadStartMillis + (offset.isMissingNode() ? 0 : Durations.parseMillis(offset));
    long startMillis =
        wire.streamRanges()
            .filter(range -> precedesMarker(range, markers.get(range.clientId())))
            .mapToLong(WriteRange::sentMillis)
            .reduce(Math.max(plannedMillis, observedMillis), Math::max);
    return wire.connections.stream()
        .filter(connection -> connection.firstAckMillis() != null)
        .min(
            Comparator.comparingLong(
                connection -> Objects.requireNonNull(connection.firstAckMillis())))
        .map(connection -> new FaultStart(loadStartMillis, startMillis, connection.node()));
  }

  private static boolean precedesMarker(WriteRange range, @Nullable Marker marker) {
    Long before = marker == null ? null : marker.before();
    return before != null && range.firstSequence() <= before;
  }
}
