package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.lossmeter.agent.service.AgentContext;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.Credentials;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Uptime;

/**
 * Renews {@code lease} after the coordinator's death. Every agent of the inventory must approve, so
 * a later coordinator learns of each renewal from any agent that it reaches.
 */
record UnattendedLeaseRenewal(
    ClusterLease lease, List<Endpoint> approvers, AgentContext context, BooleanSupplier active) {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RENEWAL_AGE = Duration.ofMinutes(1);
  private static final long APPROVAL_TIMEOUT_SECONDS = 30;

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
        if (collectApprovals()) {
          lease.renewLease(start);
        }
      }
    } finally {
      scheduleRenewal();
    }
  }

  private boolean collectApprovals() throws IOException {
    Credentials credentials = Credentials.load(context.options().credentialsDirectory());
    List<AgentClient> clients =
        approvers.stream()
            .map(agent -> new AgentClient(agent, credentials, context.group()))
            .toList();
    try {
      List<CompletableFuture<Boolean>> replies =
          clients.stream()
              .map(
                  client ->
                      client
                          .getApi()
                          .approveLeaseRenewal()
                          .orTimeout(APPROVAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                          .exceptionally(failure -> false))
              .toList();
      return replies.stream().allMatch(CompletableFuture::join);
    } finally {
      clients.forEach(AgentClient::close);
    }
  }
}
