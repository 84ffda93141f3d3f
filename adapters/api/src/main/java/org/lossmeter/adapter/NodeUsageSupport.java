package org.lossmeter.adapter;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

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

  /**
   * Keeps one session on {@code node} that shows a run of the machine {@code machineTag}. It renews
   * the session's activity, calls {@code awaitRenewal}, and repeats that while it returns true.
   *
   * @param machineTag 16 hexadecimal digits
   */
  default void holdRunMarker(
      AdapterContext context, String node, String machineTag, BooleanSupplier awaitRenewal)
      throws IOException {
    while (awaitRenewal.getAsBoolean()) {
      // Without a marker, only the attempts are visible.
    }
  }

  /**
   * Returns whether {@code node} has the marker of another machine than {@code machineTag} that was
   * renewed within {@code maxIdleTime}.
   */
  default boolean hasOtherRunMarker(
      AdapterContext context, String node, String machineTag, Duration maxIdleTime)
      throws IOException {
    return false;
  }
}
