package org.lossmeter.report.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Json;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.settings.TrialSettings;

/**
 * Relates the shortened settings of a continuation to the planned ones, under which it is pooled.
 */
public final class ContinuedSettings {
  /** Its value holds the planned value, or null, of each setting that differs, by section. */
  private static final String LABEL = "planned_settings";

  private static final List<String> SECTIONS = List.of("load", "fault");

  private ContinuedSettings() {}

  public static Map<String, String> createLabels(TrialSettings planned, TrialSettings shortened) {
    JsonNode plannedTree = Json.getMapper().valueToTree(planned);
    JsonNode shortenedTree = Json.getMapper().valueToTree(shortened);
    ObjectNode changes = Json.getMapper().createObjectNode();
    for (String section : SECTIONS) {
      shortenedTree
          .path(section)
          .forEachEntry(
              (name, value) -> {
                JsonNode plannedValue = plannedTree.path(section).get(name);
                if (!value.equals(plannedValue)) {
                  changes.withObjectProperty(section).set(name, plannedValue);
                }
              });
    }
    return Map.of(LABEL, changes.toString());
  }

  /** Returns {@code trial} with the settings of the attempt that it continues, if there is one. */
  public static TrialRecord restorePlannedSettings(TrialRecord trial) {
    String label = trial.labels().get(LABEL);
    if (label == null) {
      return trial;
    }
    ObjectNode planned = trial.settings().deepCopy();
    JsonNode changes = Json.fromBytes(label.getBytes(StandardCharsets.UTF_8), JsonNode.class);
    changes.forEachEntry(
        (section, values) ->
            values.forEachEntry(
                (name, value) -> {
                  if (value.isNull()) {
                    planned.withObjectProperty(section).remove(name);
                  } else {
                    planned.withObjectProperty(section).set(name, value);
                  }
                }));
    return trial.withSettings(planned);
  }
}
