package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.lossmeter.control.AgentApi;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Uptime;

/**
 * Renews {@code lease} after the coordinator's death. Every agent of the inventory must approve, so
 * a later coordinator learns of each renewal from any agent that it reaches.
 */
record UnattendedLeaseRenewal(ClusterLease lease, Approvers approvers, BooleanSupplier active) {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RENEWAL_AGE = Duration.ofMinutes(1);

  void scheduleRenewal() {
    if (active.getAsBoolean()) {
      BlockingTasks.scheduleTask("renewing a cluster lease", CHECK_INTERVAL, this::renewLease);
    }
  }

  private void renewLease() throws IOException {
    try {
      if (!lease.isYoungerThan(RENEWAL_AGE) && lease.allowsRun()) {
        // The lease must not start after any of the approvals.
        Uptime start = Uptime.readClock();
        if (approvers.collectApprovals(AgentApi::approveLeaseRenewal)) {
          lease.renewLease(start);
        }
      }
    } finally {
      scheduleRenewal();
    }
  }
}
