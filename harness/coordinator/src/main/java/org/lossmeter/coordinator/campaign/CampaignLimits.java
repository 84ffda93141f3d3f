package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;

/**
 * The user's limits on one run of a campaign.
 *
 * @param maxParallel the most attempts that run at once, if the machines allow that many
 * @param deadline the time from the start of this run until it stops with a partial result
 */
public record CampaignLimits(int maxParallel, @Nullable Duration deadline) {
  public static final CampaignLimits NONE = new CampaignLimits(Integer.MAX_VALUE, null);

  public CampaignLimits {
    if (maxParallel < 1) {
      throw new UsageException("--parallel is " + maxParallel + "; expected at least 1");
    }
  }

  boolean exceedsDeadline(Duration elapsed) {
    return deadline != null && elapsed.compareTo(deadline) > 0;
  }
}
