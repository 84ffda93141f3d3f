package org.lossmeter.settings;

/** One trial of a campaign. With {@code expectLoss} its profile is a control. */
public record PlannedTrial(String profile, TrialSettings settings, boolean expectLoss) {
  /** Returns whether the database plants losses that the trial must find. */
  public boolean calibration() {
    return settings.database().calibrationLoss() > 0;
  }
}
