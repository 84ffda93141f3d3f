package org.lossmeter.agent.service;

import java.time.Duration;
import org.lossmeter.control.RunClaim;

/** Keeps the agent's {@link RunClaim} in memory. Thread-safe. */
final class ClaimTracker {
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(30);

  private String runId = "";
  private long renewalCount;
  private long renewalNanos = System.nanoTime();
  private long approvalNanos = System.nanoTime();

  synchronized void renewClaim(String newRunId) {
    runId = newRunId;
    renewalCount++;
    renewalNanos = System.nanoTime();
  }

  synchronized RunClaim getClaim() {
    return new RunClaim(runId, renewalCount, Duration.ofNanos(System.nanoTime() - renewalNanos));
  }

  synchronized boolean hasCoordinator() {
    return !runId.isEmpty() && getClaim().age().compareTo(CONTACT_TIMEOUT) < 0;
  }

  synchronized boolean approveLeaseRenewal() {
    if (hasCoordinator()) {
      return false;
    }
    approvalNanos = System.nanoTime();
    return true;
  }

  synchronized Duration getApprovalAge() {
    return Duration.ofNanos(System.nanoTime() - approvalNanos);
  }
}
