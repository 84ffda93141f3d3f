package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.TrialSettings;

/**
 * Builds the shell commands that run a trial again with the same seed, or reproduce its loss.
 * Immutable.
 */
public final class RerunCommand {
  /** A distribution's launcher is on PATH. That of a source checkout sets the property. */
  private static final String LAUNCHER = System.getProperty("lossmeter.launcher", "lossmeter");

  private static final String REPRODUCE = LAUNCHER + " reproduce ";

  /** A stored report must not depend on where its directory is. */
  private static final String DIRECTORY_PLACEHOLDER = "DIR";

  private static final String DIRECTORY_COMMENT = " # DIR is the directory of this report";

  private static final String AUTO_RATE = "load.rate=auto";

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
    return text.replace("./lossmeter trial ", "lossmeter trial ")
        .replace("./lossmeter reproduce ", "lossmeter reproduce ");
  }

  /** Completes the commands of {@code text}, which is a report on {@code directory}. */
  public static String insertDirectory(String text, Path directory) {
    String path = directory.toString();
    String argument =
        quoteArgument(path.isEmpty() ? "." : path.startsWith("-") ? "./" + path : path);
    return text.replace(REPRODUCE + DIRECTORY_PLACEHOLDER, REPRODUCE + argument)
        .replace(DIRECTORY_COMMENT, "");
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
    listDerivedKeys(fix).forEach(copy.valuesByKey::remove);
    if (settings.database().cluster() != null) {
      // The user changes an attached cluster's settings on its servers.
      copy.valuesByKey.keySet().removeIf(Fix::isServerSetting);
    }
    return copy;
  }

  /** The servers' settings decide these, and a stated value that disagrees is refused. */
  private List<String> listDerivedKeys(Fix fix) {
    return fix.overrides().stream().noneMatch(Fix::isServerSetting)
        ? List.of()
        : fix.overrides().stream()
            .filter(override -> override.startsWith("replication.") && !isClientSetting(override))
            .map(RerunCommand::parseKey)
            .distinct()
            .toList();
  }

  /**
   * Returns the command that reduces the worst round of {@code explanation} and tests {@code fix};
   * empty if {@code reproduce} may refuse that round.
   *
   * @param attemptDirectory relative to the report's directory; empty for the report of a trial
   */
  String formatReproduction(
      String attemptDirectory,
      @Nullable Counts counts,
      Diagnosis.Explanation explanation,
      Fix fix,
      boolean rateMeasured) {
    if (counts == null
        || counts.acknowledgedLogOnly() > 0
        || settings.database().cluster() != null
        || settings.fault().steps().isEmpty()) {
      return "";
    }
    StringJoiner command = new StringJoiner(" ");
    command.add(
        REPRODUCE
            + DIRECTORY_PLACEHOLDER
            + (attemptDirectory.isEmpty() ? "" : "/" + quoteArgument(attemptDirectory)));
    command.add("--round " + explanation.rounds().get(0));
    List<String> derivedKeys = listDerivedKeys(fix);
    fix.overrides().stream()
        .filter(override -> !derivedKeys.contains(parseKey(override)))
        .forEach(override -> command.add("--set").add(quoteArgument(override)));
    derivedKeys.stream()
        .filter(valuesByKey::containsKey)
        .forEach(key -> command.add("--unset " + key));
    if (rateMeasured && !fix.overrides().isEmpty()) {
      command.add("--set " + AUTO_RATE);
    }
    return addLocalConfiguration(command) + DIRECTORY_COMMENT;
  }

  private boolean isClientSetting(String override) {
    return parseKey(override).equals("replication.mode")
        && settings.database().resolveType().clientsAwaitReplicas();
  }

  /** Safer settings may not sustain a rate that was measured without them. */
  RerunCommand selectAutoRate() {
    return addOverrides(List.of(AUTO_RATE));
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
    return addLocalConfiguration(command)
        .add("--output")
        .add(quoteArgument("out/" + outputName))
        .toString();
  }

  private StringJoiner addLocalConfiguration(StringJoiner command) {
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
    return command;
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
