package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One round of a recording. A trial without {@code fault.count} has one.
 *
 * @param result the round's verdict and counts
 * @param observation the round's entry in trial.json
 * @param steps the steps that the round drew
 * @param writes the writes between the previous round's cut and this one's
 * @param read null if the final read serves the round
 */
record RecordedRound(
    int number,
    JsonNode result,
    JsonNode observation,
    JsonNode steps,
    Map<String, Map<Integer, Marker>> markersByStep,
    IdentitySet writes,
    @Nullable RecordedRead read,
    List<RecordedRead> intermediateReads) {
  static final String REFERENCE_STEP = "fault";

  /** Returns the markers of this round's step {@code stepName} by client ID. */
  Map<Integer, Marker> getMarkers(String stepName) {
    return markersByStep.getOrDefault(
        number == 1 ? stepName : "round-" + number + "/" + stepName, Map.of());
  }
}
