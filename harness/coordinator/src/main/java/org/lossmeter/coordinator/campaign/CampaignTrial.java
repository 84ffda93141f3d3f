package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.result.Expectation;
import org.lossmeter.settings.TrialSettings;

/**
 * One planned trial.
 *
 * @param id unique in the campaign, and safe as a file name
 * @param autoRateLimit the upper limit of a planned {@code load.rate: auto}; null for a fixed rate
 */
public record CampaignTrial(
    String id,
    String profile,
    Expectation expectation,
    TrialSettings settings,
    @Nullable Long autoRateLimit) {

  CampaignTrial withRate(long measuredRate) {
    return new CampaignTrial(
        id, profile, expectation, settings.withRate(measuredRate), autoRateLimit);
  }

  public Duration estimateDuration() {
    return ResourceModel.estimateDuration(settings);
  }
}
