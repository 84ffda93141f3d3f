package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.agent.service.AgentContext;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@code cleanup_hook} of a stopped attempt that no coordinator attends to. An operator
 * may have named another owner while this agent was away, so it waits while a node shows that
 * lossmeter is using it.
 */
record CleanupRetry(Attempt attempt, AttemptPlan plan, AgentContext context) {
  private static final Duration FIRST_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);

  void scheduleCleanup() {
    scheduleCheck(FIRST_DELAY);
  }

  private void scheduleCheck(Duration delay) {
    BlockingTasks.scheduleTask(
        "the cleanup_hook of " + plan.attemptId(),
        delay,
        () -> {
          if (attempt.isCleanupPending()) {
            try {
              if (!isClusterInUse()) {
                attempt.retryCleanup();
              }
            } finally {
              scheduleCheck(Collections.min(List.of(delay.multipliedBy(2), MAX_DELAY)));
            }
          }
        });
  }

  /** The attempt's fault may have left any or all of the nodes unreachable. */
  private boolean isClusterInUse() {
    DatabaseAdapter adapter = Adapters.find(plan.settings().database().type());
    AdapterContext adapterContext =
        AdapterContext.ofAttachedCluster(
            plan.settings(), LocalConfiguration.load(context.options().localConfigurationFile()));
    try {
      for (ProcessPlan node : plan.getProcesses(Role.DATABASE)) {
        try {
          if (adapter instanceof NodeUsageSupport usage
              && usage.isNodeInUse(adapterContext, node.name())) {
            return true;
          }
        } catch (IOException e) {
          LoggerFactory.getLogger(CleanupRetry.class).debug("{} is unreachable", node.name(), e);
        }
      }
      return false;
    } finally {
      adapterContext.dialer().close();
    }
  }
}
