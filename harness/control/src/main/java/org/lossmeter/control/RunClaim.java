package org.lossmeter.control;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;

/**
 * The run whose coordinator last sent an agent a heartbeat.
 *
 * @param runId the ID of a campaign, or of a single trial's attempt; empty if there is none
 * @param renewalCount grows with every heartbeat
 * @param age the time since that heartbeat
 */
public record RunClaim(String runId, long renewalCount, Duration age) {
  /** Covers three heartbeats. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Returns whether the run's coordinator may be alive. */
  @JsonIgnore
  public boolean isLive() {
    return !runId.isEmpty() && age.compareTo(TIMEOUT) <= 0;
  }
}
