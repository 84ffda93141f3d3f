package org.lossmeter.agent.service;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.agent.attempt.ClusterUsage;
import org.lossmeter.agent.attempt.RunMarker;
import org.lossmeter.control.RunClaim;

/** The {@link RunMarker} of each cluster that the claiming run uses. Thread-safe. */
final class RunMarkers {
  /** Frees the cluster if the coordinator has died. */
  private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(30);

  private final ClaimTracker claims;
  private final Map<String, RunMarker> markers = new HashMap<>();

  RunMarkers(ClaimTracker claims) {
    this.claims = claims;
  }

  /** Returns the current run's marker on the cluster of {@code usage}, and starts it if needed. */
  synchronized RunMarker ensureMarker(ClusterUsage usage) throws IOException {
    String clusterName = Objects.requireNonNull(usage.settings().database().cluster());
    RunMarker marker = markers.get(clusterName);
    if (marker == null || !marker.isActive()) {
      String runId = claims.getClaim().runId();
      marker = new RunMarker(usage, () -> isClaimedBy(runId));
      markers.put(clusterName, marker);
    }
    return marker;
  }

  private boolean isClaimedBy(String runId) {
    RunClaim claim = claims.getClaim();
    return !runId.isEmpty()
        && claim.runId().equals(runId)
        && claim.age().compareTo(CLAIM_TIMEOUT) < 0;
  }
}
