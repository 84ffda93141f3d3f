package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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

  /** Covers a round and the final read of a full-size trial. */
  private static final Duration MAX_GRACE_PERIOD = Duration.ofMinutes(3);

  /** An adopted attempt may be in a round, however short the deadline is. */
  private static final Duration MIN_GRACE_PERIOD = Duration.ofMinutes(2);

  /** The grace period begins at most this fraction of the deadline before it. */
  private static final int GRACE_PERIOD_DIVISOR = 4;

  public CampaignLimits {
    if (maxParallel < 1) {
      throw new UsageException("--parallel is " + maxParallel + "; expected at least 1");
    }
  }

  /** Returns the grace period, once running trials need it to finish their current round. */
  Optional<Duration> findGracePeriod(Duration elapsed) {
    if (deadline == null) {
      return Optional.empty();
    }
    Duration limit =
        Collections.min(List.of(MAX_GRACE_PERIOD, deadline.dividedBy(GRACE_PERIOD_DIVISOR)));
    return Optional.of(deadline.minus(elapsed))
        .filter(remaining -> remaining.compareTo(limit) <= 0)
        .map(remaining -> Collections.max(List.of(remaining, MIN_GRACE_PERIOD)));
  }

  boolean exceedsDeadline(Duration elapsed) {
    return deadline != null && elapsed.compareTo(deadline) > 0;
  }
}
