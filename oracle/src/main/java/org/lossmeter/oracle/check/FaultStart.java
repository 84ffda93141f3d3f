package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * The start of a trial's first step on the tap's clock.
 *
 * @param startMillis the latest time that is known to precede the step's effect
 * @param primary the node that gave the trial's first ack
 */
record FaultStart(long loadStartMillis, long startMillis, String primary) {
  /** Returns the name of the first step that affects the cluster. */
  static String findFirstStep(JsonNode settings) {
    return settings
        .at("/fault/steps")
        .path(listLeadingSteps(settings).size())
        .path("name")
        .asText();
  }

  /**
   * Takes the latest of {@code fault.at}, the last write under the step's {@code markers}, and
   * {@code observedMillis}. Markers alone would hide an idle period. Empty if no write had an ack.
   */
  static Optional<FaultStart> locateFault(
      JsonNode settings, WireHistory wire, Map<Integer, Marker> markers, long observedMillis) {
    long loadStartMillis = wire.streamRanges().mapToLong(WriteRange::sentMillis).min().orElse(0);
    long plannedMillis = loadStartMillis + computePlannedOffset(settings);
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

  private static long computePlannedOffset(JsonNode settings) {
    return Stream.concat(
            Stream.of(settings.at("/fault/at")),
            listLeadingSteps(settings).stream().map(step -> step.path("duration")))
        .filter(duration -> !duration.isMissingNode())
        .mapToLong(Durations::parseMillis)
        .sum();
  }

  private static List<JsonNode> listLeadingSteps(JsonNode settings) {
    return settings
        .at("/fault/steps")
        .valueStream()
        .takeWhile(step -> Set.of("wait", "snapshot").contains(step.path("action").asText()))
        .toList();
  }

  private static boolean precedesMarker(WriteRange range, @Nullable Marker marker) {
    Long before = marker == null ? null : marker.before();
    return before != null && range.firstSequence() <= before;
  }
}
