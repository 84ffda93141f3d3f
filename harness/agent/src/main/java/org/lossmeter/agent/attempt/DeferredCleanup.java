package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.ClusterLeaseLimits;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Uptime;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Runs the {@code cleanup_hook} of a stopped attempt whose lease has expired, once the agents and
 * the cluster show that no other attempt runs.
 */
record DeferredCleanup(Attempt attempt, AttemptPlan plan, Approvers inventory) {
  private static final Duration FIRST_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_DELAY = Duration.ofSeconds(30);

  void scheduleCleanup() {
    scheduleCheck(FIRST_DELAY);
  }

  private void scheduleCheck(Duration delay) {
    BlockingTasks.scheduleTask(
        "the deferred cleanup_hook of " + plan.attemptId(),
        delay,
        () -> {
          if (attempt.hasClusterLease() && !inventory.context().group().isShuttingDown()) {
            try {
              tryCleanup();
            } finally {
              scheduleCheck(Collections.min(List.of(delay.multipliedBy(2), MAX_DELAY)));
            }
          }
        });
  }

  private void tryCleanup() throws IOException {
    // An approval can delay a later run, so the checks without an effect come first.
    Approvers approvers = inventory.includeLeaseHolders();
    if (!approvers.collectApprovals(api -> api.allowsCleanup(plan.attemptId()))
        || !isClusterIdle()) {
      return;
    }
    Uptime now = Uptime.readClock();
    Endpoint holder = plan.getProcesses(Role.CONTROLLER).get(0).agent();
    if (approvers.collectApprovals(
        api -> api.approveCleanup(plan.attemptId(), holder, approvers.agents()))) {
      // A lease of this age allows the clean-up, but no restart of the attempt.
      attempt.grantClusterLease(
          new Uptime(now.bootId(), now.millis() - ClusterLeaseLimits.MAX_RUN_AGE.toMillis()));
      attempt.stopAttempt(/* keepData= */ true);
    }
  }

  /**
   * Detects a run that shares no agent with {@code inventory}. Its controller polls every node, so
   * any that replies is a witness.
   */
  private boolean isClusterIdle() {
    DatabaseAdapter adapter = Adapters.find(plan.settings().database().type());
    AdapterContext context =
        AdapterContext.ofAttachedCluster(
            plan.settings(),
            LocalConfiguration.load(inventory.context().options().localConfigurationFile()));
    List<ProcessPlan> nodes = plan.getProcesses(Role.DATABASE);
    int unreachableCount = 0;
    try {
      for (ProcessPlan node : nodes) {
        try {
          if (adapter.isNodeInUse(context, node.name())) {
            return false;
          }
        } catch (IOException unreachable) {
          unreachableCount++;
        }
      }
      return unreachableCount < nodes.size();
    } finally {
      context.dialer().close();
    }
  }
}
