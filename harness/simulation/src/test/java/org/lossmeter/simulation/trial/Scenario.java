package org.lossmeter.simulation.trial;

import java.util.List;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/**
 * The input of one simulated trial.
 *
 * @param overrides the {@code --set} arguments that give {@code settings}
 * @param safePreset whether the fault is a preset and no unsafe setting is on
 */
record Scenario(
    List<String> overrides,
    TrialSettings settings,
    List<Failure> unplannedFailures,
    boolean safePreset) {
  /** A pause that no step caused, or a kill if {@code pauseMillis} is 0. */
  record Failure(String process, long startMillis, long pauseMillis) {}

  static TrialSettings loadSettings(List<String> overrides) {
    return SettingsLoader.load(null, overrides, 2);
  }

  boolean isHarnessDisturbed() {
    return !unplannedFailures.isEmpty() || !settings.harnessFaults().isEmpty();
  }

  @Override
  public String toString() {
    return String.join("\n", overrides) + "\nunplanned failures: " + unplannedFailures;
  }
}
