package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.TrialSettings;

/**
 * Estimates each combination of settings once, because an estimate draws sample rounds. Not
 * thread-safe.
 */
final class TrialShapes {
  /** Trials with equal shapes need the same resources for the same time. */
  record Shape(TrialDemand demand, Duration duration) {}

  private final Map<TrialSettings, Shape> shapesBySettings = new HashMap<>();

  Shape estimateShape(CampaignTrial trial) {
    return shapesBySettings.computeIfAbsent(
        trial.settings().withSeed(0),
        settings ->
            new Shape(
                ResourceModel.estimateDemand(settings), ResourceModel.estimateDuration(settings)));
  }
}
