package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.TrialSettings;

/** Builds the shell command that runs a trial again with the same seed. Immutable. */
public final class RerunCommand {
  /** A distribution's launcher is on PATH. That of a source checkout sets the property. */
  private static final String LAUNCHER = System.getProperty("lossmeter.launcher", "lossmeter");

  private static final Pattern SHELL_SAFE = Pattern.compile("[A-Za-z0-9_.,:=/@%+-]+");

  private final TrialSettings settings;
  private final Diagnosis diagnosis;
  private final Map<String, String> valuesByKey = new LinkedHashMap<>();

  private RerunCommand(TrialSettings settings, Diagnosis diagnosis, Map<String, String> values) {
    this.settings = settings;
    this.diagnosis = diagnosis;
    valuesByKey.putAll(values);
  }

  /** Returns {@code text} with the commands that a distribution's launcher would have written. */
  public static String normalizeLauncher(String text) {
    return text.replace("./lossmeter trial ", "lossmeter trial ");
  }

  /** Returns empty if this build cannot decode {@code recordedSettings}. */
  static Optional<RerunCommand> of(JsonNode recordedSettings, long seed, Diagnosis diagnosis) {
    return RecordedSettings.decodeSettings(recordedSettings, seed)
        .map(
            settings ->
                new RerunCommand(settings, diagnosis, Map.of())
                    .addOverrides(RecordedSettings.listOverrides(settings, recordedSettings)));
  }

  RerunCommand addFix(Fix fix) {
    RerunCommand copy = addOverrides(fix.overrides());
    if (fix.overrides().stream().anyMatch(Fix::isServerSetting)) {
      // The servers' settings decide these, and a stated value that disagrees is refused.
      fix.overrides().stream()
          .filter(override -> override.startsWith("replication.") && !isClientSetting(override))
          .forEach(override -> copy.valuesByKey.remove(parseKey(override)));
    }
    if (settings.database().cluster() != null) {
      // The user changes an attached cluster's settings on its servers.
      copy.valuesByKey.keySet().removeIf(Fix::isServerSetting);
    }
    return copy;
  }

  private boolean isClientSetting(String override) {
    return parseKey(override).equals("replication.mode")
        && settings.database().resolveType().clientsAwaitReplicas();
  }

  /** Safer settings may not sustain a rate that was measured without them. */
  RerunCommand selectAutoRate() {
    return addOverrides(List.of("load.rate=auto"));
  }

  private RerunCommand addOverrides(List<String> overrides) {
    RerunCommand copy = new RerunCommand(settings, diagnosis, valuesByKey);
    for (String override : overrides) {
      String[] parts = override.split("=", 2);
      copy.valuesByKey.put(parts[0], parts[parts.length - 1]);
    }
    return copy;
  }

  /** Limits a trial of several rounds to one, under the default length of the load. */
  RerunCommand selectRound(int number) {
    RerunCommand copy = new RerunCommand(settings, diagnosis, valuesByKey);
    if (settings.fault().count() > 1) {
      copy.valuesByKey.put("fault.replay_round", Integer.toString(number));
      if (settings.harnessFaults().isEmpty()) {
        copy.valuesByKey.keySet().removeAll(Set.of("load.duration", "load.writes", "fault.at"));
      }
    }
    return copy;
  }

  String formatCommand(String outputName) {
    StringJoiner command = new StringJoiner(" ").add(LAUNCHER).add("trial");
    valuesByKey.forEach((key, value) -> command.add("--set").add(quoteArgument(key + "=" + value)));
    if (diagnosis.localConfigurationFile() != null) {
      command.add("--local-config").add(quoteArgument(diagnosis.localConfigurationFile()));
    } else if (diagnosis.localPrograms()
        || settings.database().configuration() != null
        || settings.database().cluster() != null
        || settings.load().sql() != null
        || settings.load().application() != null
        || settings.fault().steps().stream().anyMatch(step -> step.findHook() != null)) {
      // The file was an agent's or is not recorded, so the user substitutes its name.
      command.add("--local-config FILE");
    }
    return command.add("--output").add(quoteArgument("out/" + outputName)).toString();
  }

  private static String parseKey(String override) {
    return override.split("=", 2)[0];
  }

  private static String quoteArgument(String argument) {
    return SHELL_SAFE.matcher(argument).matches()
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
