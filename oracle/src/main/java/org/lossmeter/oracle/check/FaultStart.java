package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The start of a round's first step on the tap's clock.
 *
 * @param windowStartMillis the start of the load, or of a later round's measured window
 * @param startMillis the latest time that is known to precede the step's effect
 * @param primary the node that gave the last ack before then
 */
record FaultStart(long loadStartMillis, long windowStartMillis, long startMillis, String primary) {
  private static final Set<String> LEADING_ACTIONS = Set.of("wait", "snapshot");

  /** Returns the name of the first of {@code steps} that affects the cluster. */
  static String findFirstStep(JsonNode steps) {
    return steps.path(listLeadingSteps(steps).size()).path("name").asText();
  }

  /**
   * Takes the latest of the planned start, the last write under the step's markers, and {@code
   * observedMillis}. Markers alone would hide an idle period. Empty if no earlier write had an ack.
   */
  static Optional<FaultStart> locateFault(
      JsonNode settings, WireHistory wire, RecordedRound round, long observedMillis) {
    long loadStartMillis = wire.findLoadStartMillis();
    long windowStartMillis =
        round.number() == 1
            ? loadStartMillis
            : wire.findMarkerMillis(round.getMarkers("lossmeter:window"));
    long startMillis =
        Math.max(
            windowStartMillis + computePlannedOffset(settings, round),
            Math.max(
                observedMillis,
                wire.findMarkerMillis(round.getMarkers(findFirstStep(round.steps())))));
    return wire.findLastAckingNode(startMillis)
        .map(node -> new FaultStart(loadStartMillis, windowStartMillis, startMillis, node));
  }

  private static long computePlannedOffset(JsonNode settings, RecordedRound round) {
    if (round.number() > 1) {
      JsonNode windowStart = round.observation().at("/window_start/millis");
      return windowStart.isMissingNode()
          ? 0
          : round.observation().at("/fault_start/millis").asLong() - windowStart.asLong();
    }
    return Stream.concat(
            Stream.of(settings.at("/fault/at")),
            listLeadingSteps(round.steps()).stream().map(step -> step.path("duration")))
        .filter(duration -> !duration.isMissingNode())
        .mapToLong(Durations::parseMillis)
        .sum();
  }

  private static List<JsonNode> listLeadingSteps(JsonNode steps) {
    return steps
        .valueStream()
        .takeWhile(step -> LEADING_ACTIONS.contains(step.path("action").asText()))
        .toList();
  }
}
