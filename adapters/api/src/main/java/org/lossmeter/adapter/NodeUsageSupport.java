package org.lossmeter.adapter;

import java.io.IOException;

/** Implemented by a {@link DatabaseAdapter} that can tell when an attached cluster is idle. */
public interface NodeUsageSupport {
  /**
   * Returns whether any attempt may be loading or polling {@code node} of an attached cluster. A
   * rebooted machine leaves open sessions, so those that were idle for a minute do not count.
   * Without this check, a restarted owner agent cleans up at once.
   */
  boolean isNodeInUse(AdapterContext context, String node) throws IOException;
}
