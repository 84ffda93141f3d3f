package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.coordinator.placement.DiskGrowth;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.TrialSettings;

/**
 * Estimates each combination of settings once, because an estimate draws sample rounds. Not
 * thread-safe.
 */
final class TrialShapes {
  /** Trials with equal shapes need the same resources for the same time. */
  record Shape(TrialDemand demand, DiskGrowth growth) {
    Duration duration() {
      return growth.trialDuration();
    }

    Resources sumResources() {
      return ResourceModel.sumResources(demand.processes());
    }
  }

  private final Map<TrialSettings, Shape> shapesBySettings = new HashMap<>();

  /** Returns how many of {@code trials} have each shape, in the order of their first trials. */
  Map<Shape, Integer> countShapes(List<CampaignTrial> trials) {
    Map<Shape, Integer> counts = new LinkedHashMap<>();
    trials.forEach(trial -> counts.merge(estimateShape(trial), 1, Integer::sum));
    return counts;
  }

  Shape estimateShape(CampaignTrial trial) {
    return shapesBySettings.computeIfAbsent(
        trial.settings().withSeed(0),
        settings ->
            new Shape(
                ResourceModel.estimateDemand(settings),
                ResourceModel.estimateDiskGrowth(settings)));
  }
}
