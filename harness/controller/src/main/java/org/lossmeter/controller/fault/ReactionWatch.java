package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.cluster.RoleMonitor;
import org.lossmeter.controller.cluster.SettleCondition;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.settings.FaultStep;

/**
 * Waits for the failover tool's reaction to the steps so far. An earlier promotion never satisfies
 * a later step.
 */
final class ReactionWatch {
  private final TrialContext context;
  private final RoleMonitor monitor;
  private final Duration settleTime;

  /** The start of the last step that could cause a failure, unlike a restart or SIGCONT. */
  private long disruptionMillis;

  private long lastStepStartMillis;
  private long lastStepEndMillis;

  /** The promotion that satisfied the last wait step. */
  private long awaitedPromotionMillis;

  ReactionWatch(TrialContext context) {
    this.context = context;
    this.monitor = context.monitor();
    this.settleTime = context.getFailoverSettings().settleTime();
    this.disruptionMillis = context.clock().getMillis();
  }

  /** Records a step that was injected between {@code startMillis} and now. */
  void recordInjection(FaultStep step, long startMillis) {
    if (step.canCauseFailure()) {
      disruptionMillis = startMillis;
    }
    lastStepStartMillis = startMillis;
    lastStepEndMillis = context.clock().getMillis();
  }

  /** Runs a wait step. Each promotion satisfies at most one of them. */
  CompletableFuture<Optional<RoleObservation>> awaitPromotion(Duration timeout) {
    long afterMillis = Math.max(disruptionMillis, awaitedPromotionMillis);
    return monitor
        .waitUntil(timeout, () -> findReaction(afterMillis).isPresent())
        .thenApply(
            found -> {
              Optional<RoleObservation> promotion = findReaction(afterMillis);
              promotion.ifPresent(observation -> awaitedPromotionMillis = observation.millis());
              return promotion;
            });
  }

  CompletableFuture<Boolean> awaitSwitchover() {
    return monitor.waitUntil(
        context.getFailoverSettings().deadline(), () -> findReaction(disruptionMillis).isPresent());
  }

  /**
   * Waits until the tool has reacted, or {@code failover.deadline} has passed. A promotion that was
   * already under way is no reaction, so the tool also gets {@code failover.settle_time} to detect
   * a failure.
   *
   * @param lastChangeMillis the last time at which a step began or an effect ended
   */
  CompletableFuture<Boolean> awaitFinalReaction(long lastChangeMillis) {
    return monitor.waitUntil(
        context.getFailoverSettings().deadline(),
        () ->
            context.clock().getMillis() - lastChangeMillis >= settleTime.toMillis()
                && !monitor.isElectionUnderWay()
                && findReaction(disruptionMillis)
                    .filter(monitor.listPrimaries()::contains)
                    .isPresent());
  }

  /**
   * A restart needs no promotion of its own. The tool has reacted to it once the cluster, with the
   * restarted process, has settled on the earlier promotion.
   */
  private Optional<RoleObservation> findReaction(long afterMillis) {
    return monitor
        .findElectedPrimary(afterMillis)
        .filter(
            promotion ->
                promotion.millis() > lastStepStartMillis
                    || new SettleCondition(context, lastStepEndMillis, settleTime)
                        .findPrimary()
                        .equals(Optional.of(promotion)));
  }
}
