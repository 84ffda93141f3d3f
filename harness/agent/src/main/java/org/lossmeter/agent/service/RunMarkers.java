package org.lossmeter.agent.service;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.lossmeter.agent.attempt.ClusterUsage;
import org.lossmeter.agent.attempt.RunMarker;
import org.lossmeter.control.RunClaim;

/**
 * The {@link RunMarker} of each cluster that the claiming run uses, or that an attempt has yet to
 * clean up. Thread-safe.
 */
final class RunMarkers {
  /** Frees the cluster if the coordinator has died. */
  private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(30);

  private final ClaimTracker claims;
  private final AttemptRegistry attempts;
  private final Map<String, RunMarker> markers = new HashMap<>();
  private final Map<String, String> runIdsByCluster = new ConcurrentHashMap<>();

  RunMarkers(ClaimTracker claims, AttemptRegistry attempts) {
    this.attempts = attempts;
    this.claims = claims;
  }

  /** Returns the current run's marker on the cluster of {@code usage}, and starts it if needed. */
  synchronized RunMarker ensureMarker(ClusterUsage usage) throws IOException {
    String clusterName = Objects.requireNonNull(usage.settings().database().cluster());
    RunMarker marker = markers.get(clusterName);
    String runId = claims.getClaim().runId();
    boolean newRun = !runId.equals(runIdsByCluster.put(clusterName, runId));
    if (marker == null || !marker.isActive()) {
      marker = new RunMarker(usage, () -> isInUse(clusterName));
      markers.put(clusterName, marker);
    } else if (newRun) {
      marker.revokeAdmission();
    }
    return marker;
  }

  private boolean isInUse(String clusterName) {
    return isClaimedBy(runIdsByCluster.getOrDefault(clusterName, ""))
        || attempts.listAttempts().stream()
            .anyMatch(attempt -> attempt.isUsingCluster(clusterName));
  }

  private boolean isClaimedBy(String runId) {
    RunClaim claim = claims.getClaim();
    return !runId.isEmpty()
        && claim.runId().equals(runId)
        && claim.age().compareTo(CLAIM_TIMEOUT) < 0;
  }
}
