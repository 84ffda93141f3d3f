package org.lossmeter.rules.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import org.lossmeter.result.Fingerprint;

/**
 * What the campaign's rules read from a trial's recorded settings.
 *
 * @param faultIdentity equal for faults that do the same to the same type of database, whenever,
 *     however often and under whichever name they do it
 * @param roundCount {@code fault.count}
 */
record TrialPlan(
    String settingsWithoutFault,
    List<String> faultIdentity,
    int roundCount,
    boolean statesAsync,
    Fingerprint.Planned system) {

  static TrialPlan parseSettings(JsonNode settings, Set<String> presetFaults) {
    JsonNode fault = settings.path("fault");
    String faultType = fault.path("type").asText();
    return new TrialPlan(
        (settings instanceof ObjectNode object ? object.deepCopy().without("fault") : settings)
            .toString(),
        List.of(
            settings.at("/database/type").asText(),
            presetFaults.contains(faultType) ? faultType : fault.path("steps").toString(),
            fault.path("direction").asText("outbound"),
            fault.path("duration").asText()),
        fault.path("count").asInt(1),
        settings.at("/replication/mode").asText().equals("async"),
        Fingerprints.parseSettings(settings));
  }
}
