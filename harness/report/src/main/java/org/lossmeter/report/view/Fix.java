package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.topology.DatabaseType;
import org.lossmeter.settings.topology.ManagerType;

/**
 * The settings that together remove every cause of a trial's or a profile's loss.
 *
 * @param overrides {@code KEY=VALUE} trial settings; none if the remedies are only practices
 * @param type decides the syntax of a server setting
 * @param complete false if a cause needs a setting that does not apply to the trial
 * @param prerequisites the sentences about what the user must change before a trial accepts it
 */
record Fix(
    List<String> overrides, DatabaseType type, boolean complete, List<String> prerequisites) {
  /** The choice of lossmeter's own failover manager, and the settings that only it obeys. */
  private static final Pattern ELECTION_SETTING =
      Pattern.compile(
          "failover\\.(manager|promotion|apply_backlog|require_quorum|restart_as_primary)=.*");

  /** A report must not depend on the machine that writes it. */
  private static final int SIZING_CORES = 8;

  static boolean isServerSetting(String override) {
    return override.startsWith(LossCause.SERVER_SETTING_PREFIX);
  }

  /**
   * Omits the overrides that the user already requested in the recorded {@code trialSettings}, and
   * those that do not apply to that trial.
   */
  static Fix of(
      List<Diagnosis.Explanation> explanations,
      JsonNode trialSettings,
      List<MissingInput> missingInputs) {
    JsonNode requested = trialSettings.at("/replication/requested");
    Map<String, String> settings =
        RecordedSettings.flattenSettings(
            requested.isObject()
                ? trialSettings.<ObjectNode>deepCopy().set("replication", requested)
                : trialSettings);
    List<String> needed =
        explanations.stream()
            .flatMap(explanation -> explanation.causes().stream())
            .flatMap(cause -> cause.overrides().stream())
            .distinct()
            .filter(override -> !RecordedSettings.isInForce(override, settings))
            .toList();
    List<String> applicable =
        needed.stream().filter(override -> isApplicable(override, trialSettings)).toList();
    return new Fix(
        applicable,
        DatabaseType.resolveType(trialSettings.at("/database/type").asText()),
        applicable.size() == needed.size(),
        listPrerequisites(applicable, missingInputs));
  }

  /** A trial whose commits wait for a replica refuses data on a tmpfs. */
  private static List<String> listPrerequisites(
      List<String> overrides, List<MissingInput> missingInputs) {
    boolean changesMode =
        overrides.stream().anyMatch(override -> override.startsWith("replication.mode="));
    return missingInputs.stream()
        .filter(input -> changesMode && input.setting().equals(MissingInput.TMPFS))
        .map(MissingInput::description)
        .distinct()
        .toList();
  }

  /**
   * A fix keeps the user's failover tool, whose files and processes the trial may name. The other
   * settings of the failover and the load must be valid beside the trial's own.
   */
  private static boolean isApplicable(String override, JsonNode trialSettings) {
    if (ELECTION_SETTING.matcher(override).matches()
        && !trialSettings.at("/failover/manager").asText().equals(ManagerType.BUILTIN.name())) {
      return false;
    }
    // Server settings and replication.* depend on each other, and RerunCommand reconciles them.
    if (isServerSetting(override) || override.startsWith("replication.")) {
      return true;
    }
    List<String> stated =
        RecordedSettings.decodeSettings(trialSettings, 0)
            .map(decoded -> RecordedSettings.listOverrides(decoded, trialSettings))
            .orElse(List.of());
    String prefix = override.substring(0, override.indexOf('=') + 1);
    List<String> changed =
        Stream.concat(
                stated.stream().filter(other -> !other.startsWith(prefix)), Stream.of(override))
            .toList();
    return stated.isEmpty() || isValid(changed) || !isValid(stated);
  }

  private static boolean isValid(List<String> overrides) {
    try {
      SettingsLoader.load(null, overrides, SIZING_CORES);
      return true;
    } catch (UsageException e) {
      return false;
    }
  }

  /** Names the servers' settings and lossmeter's; empty without any. */
  String describeSettings() {
    Map<String, String> serverValues = new LinkedHashMap<>();
    StringJoiner others = new StringJoiner(", ", "In lossmeter, set ", ".").setEmptyValue("");
    for (String override : overrides) {
      if (isServerSetting(override)) {
        String[] parts = override.substring(LossCause.SERVER_SETTING_PREFIX.length()).split("=", 2);
        serverValues.put(parts[0], parts[parts.length - 1]);
      } else {
        others.add(override);
      }
    }
    return Phrases.joinSentences(
        prerequisites.isEmpty()
            ? ""
            : String.join(" ", prerequisites)
                + " First move that data to a disk, and run the trial with the changed files to test this fix.",
        serverValues.isEmpty() ? "" : type.describeFix(serverValues),
        others.toString(),
        complete
            ? ""
            : "Loss can remain: a cause needs a change of your failover tool or of the number of nodes, which no setting here makes.");
  }
}
