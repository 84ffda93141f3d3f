package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.topology.DatabaseType;

/**
 * The settings that together remove every cause of a trial's or a profile's loss.
 *
 * @param overrides {@code KEY=VALUE} trial settings; none if the remedies are only practices
 * @param type decides the syntax of a server setting
 */
record Fix(List<String> overrides, DatabaseType type) {
  static boolean isServerSetting(String override) {
    return override.startsWith(LossCause.SERVER_SETTING_PREFIX);
  }

  /** Omits the overrides that the user already requested in the recorded {@code trialSettings}. */
  static Fix of(List<Diagnosis.Explanation> explanations, JsonNode trialSettings) {
    JsonNode requested = trialSettings.at("/replication/requested");
    Map<String, String> settings =
        RecordedSettings.flattenSettings(
            requested.isObject()
                ? trialSettings.<ObjectNode>deepCopy().set("replication", requested)
                : trialSettings);
    return new Fix(
        explanations.stream()
            .flatMap(explanation -> explanation.causes().stream())
            .flatMap(cause -> cause.overrides().stream())
            .distinct()
            .filter(override -> !RecordedSettings.isInForce(override, settings))
            .toList(),
        DatabaseType.resolveType(trialSettings.at("/database/type").asText()));
  }

  /** Names the servers' settings and lossmeter's; empty without any. */
  String describeSettings() {
    StringJoiner servers = new StringJoiner(", ", "On every server, set ", ".").setEmptyValue("");
    StringJoiner others = new StringJoiner(", ", "In lossmeter, set ", ".").setEmptyValue("");
    for (String override : overrides) {
      if (isServerSetting(override)) {
        String[] parts = override.substring(LossCause.SERVER_SETTING_PREFIX.length()).split("=", 2);
        servers.add(type.formatSettingLine(parts[0], parts[parts.length - 1]));
      } else {
        others.add(override);
      }
    }
    return Phrases.joinSentences(servers.toString(), others.toString());
  }
}
