package org.lossmeter.agent.attempt;

import java.util.HashMap;
import java.util.Map;

/** The clusters whose latest {@code cleanup_hook} on this agent has failed. Thread-safe. */
public final class CleanupFailures {
  private final Map<String, String> messages = new HashMap<>();
  private final Map<String, Long> reportedGenerations = new HashMap<>();

  /** {@code failure} is empty if the hook has succeeded. */
  synchronized void recordResult(String clusterName, String failure) {
    messages.put(clusterName, failure);
    reportedGenerations.remove(clusterName);
  }

  /**
   * Returns the failure to the first run that asks, and otherwise the empty string. That run stops,
   * and its operator restores the cluster before the next one.
   */
  public synchronized String reportFailure(long generation, String clusterName) {
    return reportedGenerations.computeIfAbsent(clusterName, unused -> generation) == generation
        ? messages.getOrDefault(clusterName, "")
        : "";
  }
}
