package org.lossmeter.agent.service;

import java.time.Duration;
import org.lossmeter.control.RunClaim;

/** Keeps the agent's {@link RunClaim} in memory. Thread-safe. */
final class ClaimTracker {

  private String runId = "";
  private long renewalCount;
  private long renewalNanos = System.nanoTime();

  synchronized void renewClaim(String newRunId) {
    runId = newRunId;
    renewalCount++;
    renewalNanos = System.nanoTime();
  }

  synchronized RunClaim getClaim() {
    return new RunClaim(runId, renewalCount, Duration.ofNanos(System.nanoTime() - renewalNanos));
  }
}
