package org.lossmeter.controller.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.TrialContext;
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
   * Time that it has already spent without any change counts towards that timeout.
   */
  public CompletableFuture<Boolean> awaitSettled() {
    long unchangedMillis =
        context.clock().getMillis() - Math.max(fromMillis, context.monitor().getLastChangeMillis());
    return context
        .monitor()
        .waitAcrossGaps(
            fromMillis,
            context.getFailoverSettings().deadline().plus(settleTime),
            Duration.ofMillis(unchangedMillis),
            () -> findPrimary().isPresent());
  }
}
