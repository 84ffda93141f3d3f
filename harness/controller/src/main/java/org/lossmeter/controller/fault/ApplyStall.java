package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.StepEffect;

/** Stalls one database node's applier and polls for the backlog that proves the stall. */
final class ApplyStall {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(3);

  private final TrialContext context;
  private final String node;
  private final List<ApplyStall> activeStalls;
  private @Nullable NodeStatus previousStatus;
  private boolean backlogObserved;
  private boolean monitoring;
  private boolean resumed;

  /**
   * All stalls of one fault share {@code activeStalls}, because an applier resumes only when its
   * last stall ends.
   */
  ApplyStall(TrialContext context, String node, List<ApplyStall> activeStalls) {
    this.activeStalls = activeStalls;
    this.context = context;
    this.node = node;
  }

  CompletableFuture<Void> startStall() {
    activeStalls.add(this);
    return setStalled(true)
        .thenRun(
            () -> {
              monitoring = true;
              context
                  .timers()
                  .superviseTask(context.timers().repeatUntil(POLL_INTERVAL, this::checkBacklog));
            });
  }

  /**
   * Fails if a reachable node does not confirm it. The stall of a dead node ended with its process.
   */
  CompletableFuture<Void> endStall() {
    monitoring = false;
    activeStalls.remove(this);
    if (resumed || activeStalls.stream().anyMatch(other -> other.node.equals(node))) {
      return Futures.createCompleted();
    }
    return context
        .timers()
        .callWithRetries("resuming the applier of " + node, RESUME_TIMEOUT, () -> setStalled(false))
        .thenRun(() -> resumed = true)
        .exceptionallyCompose(
            failure ->
                context.monitor().listStatuses().stream()
                        .anyMatch(status -> status.node().equals(node))
                    ? CompletableFuture.failedFuture(failure)
                    : Futures.createCompleted());
  }

  StepEffect getEffect() {
    return StepEffect.ofProcess(node, backlogObserved ? 1 : 0);
  }

  private CompletableFuture<Void> setStalled(boolean stalled) {
    return context
        .timers()
        .awaitReply(context.cluster().setApplyStalled(node, stalled), REPLY_TIMEOUT);
  }

  /** Returns whether monitoring has ended. */
  private CompletableFuture<Boolean> checkBacklog() {
    return context
        .timers()
        .awaitReply(context.cluster().getStatus(node), REPLY_TIMEOUT)
        .handle(
            (status, failure) -> {
              if (monitoring && status != null && previousStatus != null) {
                backlogObserved =
                    status.applied().equals(previousStatus.applied())
                        && status.received().compareTo(status.applied()) > 0;
              }
              previousStatus = status;
              return backlogObserved || !monitoring;
            });
  }
}
