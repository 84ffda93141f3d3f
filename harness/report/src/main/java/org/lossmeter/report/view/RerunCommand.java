package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.lossmeter.common.Json;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** Builds the shell command that runs a trial again with the same seed. Immutable. */
final class RerunCommand {
  private static final Pattern SHELL_SAFE = Pattern.compile("[A-Za-z0-9_.,:=/@%+-]+");

  private final TrialSettings settings;
  private final boolean localPrograms;
  private final Map<String, String> valuesByKey = new LinkedHashMap<>();

  private RerunCommand(TrialSettings settings, boolean localPrograms, Map<String, String> values) {
    this.settings = settings;
    this.localPrograms = localPrograms;
    valuesByKey.putAll(values);
  }

  /** Returns empty if this build cannot decode {@code recordedSettings}. */
  static Optional<RerunCommand> of(JsonNode recordedSettings, long seed, Diagnosis diagnosis) {
    try {
      TrialSettings settings =
          Json.fromBytes(Json.toBytes(recordedSettings), TrialSettings.class).withSeed(seed);
      return Optional.of(
          new RerunCommand(settings, diagnosis.localPrograms(), Map.of())
              .addOverrides(SettingsLoader.formatOverrides(settings)));
    } catch (UncheckedIOException e) {
      return Optional.empty();
    }
  }

  RerunCommand addOverrides(List<String> overrides) {
    RerunCommand copy = new RerunCommand(settings, localPrograms, valuesByKey);
    for (String override : overrides) {
      // The user changes an attached cluster's settings on its servers.
      if (settings.database().cluster() == null || !override.startsWith("database.settings.")) {
        String[] parts = override.split("=", 2);
        copy.valuesByKey.put(parts[0], parts[parts.length - 1]);
      }
    }
    return copy;
  }

  /** Limits a trial of several rounds to one, under the default length of the load. */
  RerunCommand selectRound(int number) {
    RerunCommand copy = new RerunCommand(settings, localPrograms, valuesByKey);
    if (settings.fault().count() > 1) {
      copy.valuesByKey.put("fault.replay_round", Integer.toString(number));
      if (settings.harnessFaults().isEmpty()) {
        copy.valuesByKey.keySet().removeAll(Set.of("load.duration", "load.writes", "fault.at"));
      }
    }
    return copy;
  }

  String formatCommand(String outputName) {
    StringJoiner command = new StringJoiner(" ").add("./lossmeter trial");
    valuesByKey.forEach((key, value) -> command.add("--set").add(quoteArgument(key + "=" + value)));
    if (localPrograms
        || settings.database().cluster() != null
        || settings.load().sql() != null
        || settings.fault().steps().stream().anyMatch(step -> step.hook() != null)) {
      // A recording holds no local path, so the user substitutes the file's name.
      command.add("--local-config FILE");
    }
    return command.add("--output").add(quoteArgument("out/" + outputName)).toString();
  }

  private static String quoteArgument(String argument) {
    return SHELL_SAFE.matcher(argument).matches()
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
