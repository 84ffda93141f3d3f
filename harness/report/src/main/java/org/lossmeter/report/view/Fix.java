package org.lossmeter.report.view;

import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Diagnosis;

/**
 * The settings that together remove every cause of a trial's or a profile's loss.
 *
 * @param overrides {@code KEY=VALUE} trial settings; none if the remedies are only practices
 */
record Fix(List<String> overrides) {
  static final String SERVER_PREFIX = "database.settings.";

  /** Omits the overrides that already hold in {@code settings}. */
  static Fix of(List<Diagnosis.Explanation> explanations, Map<String, String> settings) {
    return new Fix(
        explanations.stream()
            .flatMap(explanation -> explanation.causes().stream())
            .flatMap(cause -> cause.overrides().stream())
            .distinct()
            .filter(override -> !RecordedSettings.isInForce(override, settings))
            .toList());
  }

  /** Names the servers' settings and lossmeter's; empty without any. */
  String describeSettings() {
    StringJoiner servers = new StringJoiner(", ", "On every server, set ", ".").setEmptyValue("");
    StringJoiner others = new StringJoiner(", ", "In lossmeter, set ", ".").setEmptyValue("");
    for (String override : overrides) {
      if (override.startsWith(SERVER_PREFIX)) {
        servers.add(override.substring(SERVER_PREFIX.length()));
      } else {
        others.add(override);
      }
    }
    return Phrases.joinSentences(servers.toString(), others.toString());
  }
}
