package org.lossmeter.control;

import java.time.Duration;

/**
 * The limits of an attempt's lease on an attached cluster. Ages count from the agent's own clock
 * reading that the coordinator sent with the last renewal.
 */
public final class ClusterLeaseLimits {
  /** At this age, the agent stops the attempt and refuses its hooks. */
  public static final Duration MAX_RUN_AGE = Duration.ofMinutes(4);

  /** From this age on, the agent starts no {@code cleanup_hook} and refuses renewals. */
  public static final Duration MAX_CLEANUP_AGE = MAX_RUN_AGE.plusSeconds(30);

  public static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);

  /** At this age, the last {@code cleanup_hook} has ended. Includes a margin for clock drift. */
  public static final Duration RELEASE_AGE = MAX_CLEANUP_AGE.plus(CLEANUP_TIMEOUT).plusSeconds(10);

  private ClusterLeaseLimits() {}
}
