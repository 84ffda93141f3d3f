package org.lossmeter.report.view;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.lossmeter.common.Json;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** Builds the shell command that runs a trial again with the same settings and seed. */
final class RerunCommand {
  private static final Pattern SHELL_SAFE = Pattern.compile("[A-Za-z0-9_.,:=/@%+-]+");

  private RerunCommand() {}

  /** Returns the command, or empty if this build cannot decode the recorded settings. */
  static Optional<String> format(TrialRecord trial) {
    TrialSettings settings;
    try {
      settings = Json.fromBytes(Json.toBytes(trial.settings()), TrialSettings.class);
    } catch (UncheckedIOException e) {
      return Optional.empty();
    }
    StringJoiner command = new StringJoiner(" ").add("./lossmeter trial");
    SettingsLoader.formatOverrides(settings)
        .forEach(override -> command.add("--set").add(quoteArgument(override)));
    if (settings.database().cluster() != null
        || settings.fault().steps().stream().anyMatch(step -> step.hook() != null)) {
      // A recording holds no local path, so the user substitutes the file's name.
      command.add("--local-config FILE");
    }
    return Optional.of(
        command.add("--output").add(quoteArgument("out/rerun-" + trial.attemptId())).toString());
  }

  private static String quoteArgument(String argument) {
    return SHELL_SAFE.matcher(argument).matches()
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
