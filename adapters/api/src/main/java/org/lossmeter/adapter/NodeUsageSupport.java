package org.lossmeter.adapter;

import java.io.IOException;
import java.time.Duration;

/** Implemented by a {@link DatabaseAdapter} that can tell when an attached cluster is idle. */
public interface NodeUsageSupport {
  Duration MAX_IDLE_TIME = Duration.ofMinutes(1);

  /**
   * Returns whether any attempt may be loading or polling {@code node} of an attached cluster. A
   * rebooted machine leaves open sessions, so those that were idle for a minute do not count.
   * Without this check, a restarted owner agent cleans up at once.
   */
  boolean isNodeInUse(AdapterContext context, String node) throws IOException;

  /**
   * Like {@link #isNodeInUse}, for the sessions that were idle for less than {@code maxIdleTime}.
   * No attempt starts while that holds, so a client other than lossmeter must never count.
   */
  default boolean hasRecentActivity(AdapterContext context, String node, Duration maxIdleTime)
      throws IOException {
    return false;
  }
}
