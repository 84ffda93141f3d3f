package org.lossmeter.result;

import org.jspecify.annotations.Nullable;

/**
 * One profile's result for one threshold, under the fault of {@code worstRow}.
 *
 * @param valueMicros null if no round measured it, and {@link #UNBOUNDED} if writes never resumed
 */
public record ThresholdCheck(
    Threshold threshold, CampaignRow worstRow, @Nullable Long valueMicros, boolean passed) {
  public static final long UNBOUNDED = Long.MAX_VALUE;
}
