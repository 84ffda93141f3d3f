package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.Map;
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
    boolean safePreset,
    DatabaseModel database,
    Layout layout,
    List<MachineFailure> machineFailures,
    Map<String, String> labels) {
  /** A pause that no step caused, or a kill if {@code pauseMillis} is 0. */
  record Failure(String process, long startMillis, long pauseMillis) {}

  Scenario(
      List<String> overrides,
      TrialSettings settings,
      List<Failure> unplannedFailures,
      boolean safePreset) {
    this(
        overrides,
        settings,
        unplannedFailures,
        safePreset,
        DatabaseModel.BUILTIN,
        Layout.RANDOM,
        List.of(),
        Map.of());
  }

  Scenario withDatabase(DatabaseModel model) {
    return new Scenario(
        overrides,
        settings,
        unplannedFailures,
        safePreset && !model.hasDefect(),
        model,
        layout,
        machineFailures,
        labels);
  }

  Scenario withMachines(Layout newLayout, List<MachineFailure> failures) {
    return new Scenario(
        overrides, settings, unplannedFailures, safePreset, database, newLayout, failures, labels);
  }

  /** Returns this scenario as an attempt of a campaign. */
  Scenario withAttempt(TrialSettings attemptSettings, Map<String, String> attemptLabels) {
    return new Scenario(
        overrides,
        attemptSettings,
        unplannedFailures,
        safePreset,
        database,
        layout,
        machineFailures,
        attemptLabels);
  }

  boolean isSafeExceptForMachines() {
    return safePreset && !withMachines(layout, List.of()).isHarnessDisturbed();
  }

  static TrialSettings loadSettings(List<String> overrides) {
    return SettingsLoader.load(null, overrides, 2);
  }

  boolean isHarnessDisturbed() {
    return !machineFailures.isEmpty()
        || !unplannedFailures.isEmpty()
        || !settings.harnessFaults().isEmpty();
  }

  @Override
  public String toString() {
    return String.join("\n", overrides)
        + "\nunplanned failures: "
        + unplannedFailures
        + "\n"
        + List.of(database, layout, machineFailures);
  }
}
