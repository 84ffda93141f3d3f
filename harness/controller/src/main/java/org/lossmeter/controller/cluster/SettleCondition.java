package org.lossmeter.controller.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.MachineMonitor;
import org.lossmeter.controller.agents.RestartLimit;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * Holds once one node has been the only primary, with no election, for {@code settleTime} after
 * {@code fromMillis}.
 */
public record SettleCondition(TrialContext context, long fromMillis, Duration settleTime) {
  /** Returns the promotion on which the cluster has settled. */
  public Optional<RoleObservation> findPrimary() {
    long nowMillis = context.clock().getMillis();
    return context
        .monitor()
        .getHistory()
        .findSettledPrimary(fromMillis, nowMillis, settleTime.toMillis());
  }

  /**
   * Returns whether the cluster settled within {@code failover.deadline} and {@code settleTime}.
   * Time that it has already spent without any change counts towards that timeout, which starts
   * again when a silent machine returns, within a {@link RestartLimit}.
   */
  public CompletableFuture<Boolean> awaitSettled() {
    return awaitSettled(new RestartLimit());
  }

  private CompletableFuture<Boolean> awaitSettled(RestartLimit limit) {
    long startMillis =
        Math.max(
            Math.max(fromMillis, context.monitor().getLastChangeMillis()),
            context.machines().getOutages().getEndMillis());
    return waitSince(startMillis)
        .thenCompose(
            settled ->
                settled
                    ? CompletableFuture.completedFuture(true)
                    : repeatIfInterrupted(startMillis, limit));
  }

  private CompletableFuture<Boolean> repeatIfInterrupted(long startMillis, RestartLimit limit) {
    return context
        .machines()
        .checkAvailability(startMillis)
        .thenCompose(
            availability ->
                availability == MachineMonitor.Availability.INTERRUPTED
                        && limit.tryRestart(context.machines().getOutages().getStartMillis())
                    ? awaitSettled(limit)
                    : CompletableFuture.completedFuture(findPrimary().isPresent()));
  }

  private CompletableFuture<Boolean> waitSince(long startMillis) {
    long unchangedMillis = context.clock().getMillis() - startMillis;
    return context
        .monitor()
        .waitAcrossGaps(
            fromMillis,
            context.getFailoverSettings().deadline().plus(settleTime),
            Duration.ofMillis(unchangedMillis),
            () -> findPrimary().isPresent());
  }
}
