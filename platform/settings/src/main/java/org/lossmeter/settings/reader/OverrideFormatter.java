package org.lossmeter.settings.reader;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.lossmeter.common.Json;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.TrialSettings;

/** The inverse of {@link TrialReader}: lists the settings that differ from the defaults. */
public final class OverrideFormatter {
  /** The fault, and the settings whose defaults are random or depend on the machine. */
  private static final Set<String> ALWAYS_STATED =
      Set.of("seed", "fault.type", "fault.steps", "load.clients", "load.rate", "load.workers");

  /** Each of these has a default that depends on another. */
  private static final Set<String> DEPENDENT_TIMEOUTS =
      Set.of(
          "failover.manager",
          "failover.detection_timeout",
          "failover.deadline",
          "failover.settle_time");

  private OverrideFormatter() {}

  /** Returns {@code KEY=VALUE} arguments, without shell quoting. */
  public static List<String> formatOverrides(TrialSettings settings) {
    Map<String, JsonNode> defaults =
        flattenSettings(
            TrialReader.readSettings(SettingsLayer.EMPTY, 1, 0, ReplicationResolver.NONE));
    defaults.keySet().removeAll(ALWAYS_STATED);
    Map<String, JsonNode> values = flattenSettings(settings);
    if (DEPENDENT_TIMEOUTS.stream()
        .anyMatch(name -> !Objects.equals(values.get(name), defaults.get(name)))) {
      defaults.keySet().removeAll(DEPENDENT_TIMEOUTS);
    }
    if (settings.database().resolveType().clientsAwaitReplicas()) {
      defaults.remove("replication.mode");
    }
    if (settings.load().writesPerCommit() != null) {
      defaults.remove("load.client_skew");
    }
    defaults.put(
        "fault.requires_failover",
        BooleanNode.valueOf(
            FaultReader.requiresFailover(
                settings.fault().type(),
                settings.fault().schedule(),
                settings.database(),
                settings.failover())));
    return values.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(defaults.get(entry.getKey())))
        .map(entry -> entry.getKey() + "=" + formatValue(entry.getValue()))
        .toList();
  }

  /** JSON is valid YAML; plain words need no quotes. */
  private static String formatValue(JsonNode value) {
    return value.asText().matches("\\w[\\w.:-]*") ? value.asText() : value.toString();
  }

  private static Map<String, JsonNode> flattenSettings(TrialSettings settings) {
    ObjectNode root = Json.getMapper().valueToTree(settings);
    // Observed values follow from the servers' configuration, which a caller may go on to change.
    root.set(
        "replication", Json.getMapper().valueToTree(settings.replication().resolveRequested()));
    removeStepDefaults(root.path("fault").path("steps"));
    root.path("harness_faults").forEach(fault -> removeStepDefaults(fault.path("steps")));
    Map<String, JsonNode> values = new LinkedHashMap<>();
    root.forEachEntry(
        (group, node) -> {
          if (node.isObject()) {
            node.forEachEntry((name, value) -> values.put(group + "." + name, value));
          } else {
            values.put(group, node);
          }
        });
    if (FaultReader.isPreset(settings.fault().type()) || settings.fault().steps().isEmpty()) {
      values.remove("fault.steps");
    }
    values.remove("database.sizes");
    values.remove("failover.definition");
    values.remove("database.unread_files");
    if (values.remove("load.auto_rate") != null) {
      values.put("load.rate", TextNode.valueOf("auto"));
    }
    return values;
  }

  private static void removeStepDefaults(JsonNode steps) {
    ObjectNode defaults = FaultStep.DEFAULT_FIELDS.deepCopy();
    for (int index = 0; index < steps.size(); index++) {
      defaults.put("name", ScheduleReader.formatDefaultName(index));
      steps.get(index).properties().removeAll(defaults.properties());
    }
  }
}
