package org.lossmeter.agent.attempt;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.lossmeter.agent.service.AgentContext;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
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
              } else if (delay.compareTo(MAX_DELAY) < 0) {
                LoggerFactory.getLogger(CleanupRetry.class)
                    .warn(
                        "The cleanup_hook of attempt {} waits while cluster {} has sessions of lossmeter",
                        plan.attemptId(),
                        plan.settings().database().cluster());
              }
            } finally {
              scheduleCheck(Collections.min(List.of(delay.multipliedBy(2), MAX_DELAY)));
            }
          }
        });
  }

  private boolean isClusterInUse() {
    return new ClusterUsage(
            plan.settings(), LocalConfiguration.load(context.options().localConfigurationFile()))
        .mayBeInUse();
  }
}
