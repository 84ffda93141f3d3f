package org.lossmeter.coordinator.reproduction;

import java.util.List;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;

/** A template with {@code KEY=VALUE} overrides, which resolves steps to a trial's settings. */
record SettingsVariant(
    TrialTemplate template, List<String> overrides, int sizingCores, ReplicationResolver resolver) {
  /** Parses the text of the file that the user gets, and draws a new seed. */
  TrialSettings resolveSettings(StepList steps) {
    return SettingsLoader.loadText(
        Reproduction.TRIAL_FILE_NAME, template.formatFile(steps), overrides, sizingCores, resolver);
  }
}
