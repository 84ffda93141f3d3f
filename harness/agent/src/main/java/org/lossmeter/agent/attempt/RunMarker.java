package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.topology.ProcessSpec;
import org.slf4j.LoggerFactory;

/**
 * Shows one run on each node of an attached cluster, also between its attempts, so that a run on
 * another machine is refused. A fault can end a node's session, which is then opened again.
 */
public final class RunMarker {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  /** Limits the handshakes with a paused node, which a server may count against the host. */
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

  private final String machineTag;
  private final BooleanSupplier runActive;
  private final List<CompletableFuture<Void>> firstAttempts = new ArrayList<>();
  private volatile boolean admitted;
  private volatile boolean ended;

  /** The marker ends once {@code runActive} is false. */
  public RunMarker(ClusterUsage usage, BooleanSupplier runActive) throws IOException {
    this.runActive = runActive;
    machineTag = ClusterLock.computeMachineTag();
    if (runActive.getAsBoolean()
        && Adapters.find(usage.settings().database().type()) instanceof NodeUsageSupport support) {
      for (ProcessSpec node : usage.settings().listProcesses()) {
        if (node.role() != Role.DATABASE) {
          continue;
        }
        CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
        firstAttempts.add(firstAttempt);
        BlockingTasks.scheduleTask(
            "marking " + node.name(),
            Duration.ZERO,
            () -> markNode(support, usage, node.name(), firstAttempt));
      }
    }
  }

  /** Once false, the result stays false, even if a paused coordinator returns. */
  public boolean isActive() {
    if (!runActive.getAsBoolean()) {
      ended = true;
    }
    return !ended;
  }

  /** Hands the marker to a new run, which must yield to another machine's marker again. */
  public void revokeAdmission() {
    admitted = false;
  }

  /**
   * Returns whether the next attempt must not start. Only a run that has had none yields to another
   * marker, or two that once missed each other would both wait.
   */
  public boolean isClusterInUse(ClusterUsage usage) throws InterruptedException {
    // Of two runs that mark before they look, at least one sees the other.
    firstAttempts.forEach(CompletableFuture::join);
    boolean inUse = usage.hasRunningAttempt() || (!admitted && usage.hasOtherRun(machineTag));
    if (!inUse) {
      admitted = true;
    }
    return inUse;
  }

  private void markNode(
      NodeUsageSupport support,
      ClusterUsage usage,
      String node,
      CompletableFuture<Void> firstAttempt) {
    do {
      AdapterContext context = usage.createContext();
      try {
        support.holdRunMarker(
            context,
            node,
            machineTag,
            () -> {
              firstAttempt.complete(null);
              return awaitDelay(RENEWAL_INTERVAL);
            });
      } catch (IOException | RuntimeException e) {
        LoggerFactory.getLogger(RunMarker.class).debug("{} has no run marker", node, e);
      } finally {
        firstAttempt.complete(null);
        context.dialer().close();
      }
    } while (awaitDelay(RECONNECT_DELAY));
  }

  /** Returns whether the run is still active afterwards. */
  private boolean awaitDelay(Duration delay) {
    LockSupport.parkNanos(delay.toNanos());
    return isActive();
  }
}
