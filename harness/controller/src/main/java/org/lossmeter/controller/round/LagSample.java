package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** The statuses of the reachable nodes at one time during a restore. */
record LagSample(String primary, Map<String, NodeStatus> statuses) {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  /** A lag below this fraction of the primary's writes between two samples is no backlog. */
  private static final int MIN_LAG_DIVISOR = 20;

  static CompletableFuture<LagSample> takeSample(TrialContext context, String primary) {
    return context
        .timers()
        .collectReplies(
            context.plan().getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList(),
            STATUS_TIMEOUT,
            context.cluster()::getStatus)
        .thenApply(statuses -> new LagSample(primary, statuses));
  }

  /** Returns whether some replica's backlog is smaller than in {@code earlier}. */
  boolean hasSmallerBacklog(LagSample earlier) {
    NodeStatus source = statuses.get(primary);
    NodeStatus earlierSource = earlier.statuses.get(primary);
    if (source == null || earlierSource == null) {
      return false;
    }
    long writtenCount = source.applied().offset() - earlierSource.applied().offset();
    return statuses.values().stream()
        .anyMatch(
            status -> {
              Position start = earlier.statuses.getOrDefault(status.node(), status).applied();
              // The backlog of an earlier term cannot grow.
              if (start.term() < earlierSource.applied().term()) {
                return status.applied().compareTo(start) > 0;
              }
              return earlierSource.applied().offset() - start.offset()
                      > writtenCount / MIN_LAG_DIVISOR
                  && status.applied().offset() - start.offset() > writtenCount;
            });
  }
}
