package org.lossmeter.agent.process;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.lossmeter.process.BlockingTasks;

/**
 * Limits how many processes start at once. A machine can hold ten ledger nodes per core. If their
 * JVMs all start together, those that already serve miss {@code ledger.quorum_timeout}.
 * Thread-safe.
 */
public final class StartLimiter {
  /** A process that hangs in its start-up delays the others by at most this. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  /** The three nodes of one ledger never wait for each other. */
  private static final StartLimiter LEDGER_NODES =
      new StartLimiter(Math.max(3, Runtime.getRuntime().availableProcessors()));

  private final Semaphore permits;

  interface Start {
    /** Launches a process. The result completes when it is ready, and fails if it exits first. */
    CompletableFuture<Void> launchProcess() throws IOException;
  }

  StartLimiter(int maxConcurrentStarts) {
    permits = new Semaphore(maxConcurrentStarts, /* fair= */ true);
  }

  /** Starts {@code node} in the background, within the limit for all attempts of this agent. */
  public static void startLedgerNode(ManagedProcess node) {
    Start start =
        () ->
            node.startProcess()
                .map(Incarnation::awaitControlReady)
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    BlockingTasks.scheduleTask(
        "starting " + node.getName(), Duration.ZERO, () -> LEDGER_NODES.runStart(start));
  }

  /** Blocks until {@code start} may run. */
  void runStart(Start start) throws IOException {
    permits.acquireUninterruptibly();
    CompletableFuture<Void> ready = CompletableFuture.completedFuture(null);
    try {
      ready = start.launchProcess();
    } finally {
      ready
          .orTimeout(START_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .whenComplete((unused, failure) -> permits.release());
    }
  }
}
