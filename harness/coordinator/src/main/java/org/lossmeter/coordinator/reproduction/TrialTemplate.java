package org.lossmeter.coordinator.reproduction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.HarnessFault;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;

/**
 * A short trial file without its steps and its seed.
 *
 * @param valuesByName the settings as YAML values
 */
record TrialTemplate(@JsonValue Map<String, String> valuesByName) {
  static final int ROUND_COUNT = 4;

  /** The load before each round's first step. */
  private static final int STEADY_SECONDS = 2;

  private static final String SERVER_SETTINGS = "database.settings";

  private static final String REPLACED_NAMES =
      "seed|harness_faults|fault\\..*|load\\.(duration|writes|stages|tap)";

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  TrialTemplate {
    valuesByName = new TreeMap<>(valuesByName);
  }

  /** {@code overrides} are the {@code KEY=VALUE} arguments that give {@code settings}. */
  static TrialTemplate of(TrialSettings settings, List<String> overrides) {
    Map<String, String> values = new TreeMap<>();
    for (String override : overrides) {
      String[] parts = override.split("=", 2);
      // An override's plain word may be YAML's null, or end in a colon.
      values.put(
          parts[0],
          parts[1].matches("(?i)null|.*:") ? TextNode.valueOf(parts[1]).toString() : parts[1]);
    }
    values.keySet().removeIf(name -> name.matches(REPLACED_NAMES));
    if (!settings.load().stages().isEmpty()) {
      values.put("load.rate", Long.toString(settings.load().getPeakScheduledRate()));
    }
    List<HarnessFault> concurrentFaults =
        settings.harnessFaults().stream().filter(fault -> fault.at() == null).toList();
    if (!concurrentFaults.isEmpty()) {
      values.put("harness_faults", Json.getMapper().valueToTree(concurrentFaults).toString());
    }
    // The file's own steps would upgrade each node that they restart, which most presets do not.
    boolean upgrades = settings.findUpgradeBinaries().isPresent();
    if (!upgrades) {
      values.remove("database.upgrade_binaries");
    }
    // No restore downgrades a node, or makes it follow a newer one.
    boolean singleRound = upgrades || Set.copyOf(settings.database().binaries()).size() > 1;
    values.put("load.duration", ROUND_COUNT * STEADY_SECONDS + "s");
    values.put("fault.count", Integer.toString(singleRound ? 1 : ROUND_COUNT));
    values.put("fault.requires_failover", Boolean.toString(settings.fault().requiresFailover()));
    return new TrialTemplate(values);
  }

  /**
   * Returns this template with the defaults of {@code names}.
   *
   * @throws UsageException if it does not state one of them
   */
  TrialTemplate removeSettings(List<String> names) {
    Map<String, String> remaining = new TreeMap<>(valuesByName);
    for (String name : names) {
      if (name.startsWith(SERVER_SETTINGS + ".") && remaining.containsKey(SERVER_SETTINGS)) {
        remaining.put(SERVER_SETTINGS, removeServerSetting(remaining.get(SERVER_SETTINGS), name));
      } else if (!valuesByName.containsKey(name)) {
        throw new UsageException(
            "--unset is %s; expected one of the stated settings: %s"
                .formatted(name, String.join(", ", valuesByName.keySet())));
      }
      remaining.remove(name);
    }
    return new TrialTemplate(remaining);
  }

  /** {@code settings} is the JSON object that holds all of {@code database.settings}. */
  private static String removeServerSetting(String settings, String name) {
    ObjectNode values = Json.fromBytes(settings.getBytes(UTF_8), ObjectNode.class);
    if (values.remove(name.substring(SERVER_SETTINGS.length() + 1)) == null) {
      throw new UsageException(
          "--unset is %s; expected one of the stated server settings: %s"
              .formatted(name, String.join(", ", (Iterable<String>) values::fieldNames)));
    }
    return values.toString();
  }

  String formatFile(StepList steps) {
    StringBuilder text = new StringBuilder();
    valuesByName.forEach((name, value) -> text.append(name + ": " + value + "\n"));
    text.append("fault.steps:\n");
    steps.formatSteps().forEach(step -> text.append("  - " + step + "\n"));
    return text.toString();
  }
}
