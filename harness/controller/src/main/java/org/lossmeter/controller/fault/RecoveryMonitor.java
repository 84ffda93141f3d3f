package org.lossmeter.controller.fault;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;

/**
 * Waits for a database node that was restarted at {@code restartMillis}. A server opens its port
 * before its crash recovery, after which it may be writable.
 */
record RecoveryMonitor(TrialContext context, String node, long restartMillis) {
  /**
   * Fails unless the node reports its role, exits or is stopped by its tool within {@code
   * failover.deadline}.
   */
  CompletableFuture<Void> awaitRecovery() {
    return context
        .timers()
        .callWithRetries(
            "the recovery of " + node,
            context.getFailoverSettings().deadline(),
            this::checkRecovery);
  }

  private CompletableFuture<Void> checkRecovery() {
    if (context.monitor().hasRepliedAfter(node, restartMillis)) {
      return Futures.createCompleted();
    }
    return context
        .processMonitor()
        .pollProcesses(List.of(node))
        .thenCompose(
            statuses ->
                statuses.stream().anyMatch(status -> !status.running() || status.serverStopped())
                    ? Futures.createCompleted()
                    : CompletableFuture.failedFuture(new IOException(node + " reports no role")));
  }
}
