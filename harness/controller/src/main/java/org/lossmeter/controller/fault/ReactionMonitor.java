package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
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
final class ReactionMonitor {
  private final TrialContext context;
  private final RoleMonitor monitor;
  private final Duration settleTime;

  /** The start of the last step that could cause a failure, unlike a restart or SIGCONT. */
  private long disruptionMillis;

  private long lastStepStartMillis;
  private long lastStepEndMillis;

  /** If the last step has a lasting effect, when each node was first probed under that effect. */
  private Map<String, CompletableFuture<Long>> probeMillisByNode = Map.of();

  /** The promotion that satisfied the last wait step. */
  private long awaitedPromotionMillis;

  ReactionMonitor(TrialContext context) {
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
    probeMillisByNode = Map.of();
  }

  /**
   * Follows {@link #recordInjection} for a step that has just begun a lasting effect. A promotion
   * that these probes find may precede the effect, although no earlier poll saw it.
   */
  void probeNodes() {
    probeMillisByNode = new HashMap<>();
    for (String node : monitor.getHistory().listNodes()) {
      probeMillisByNode.put(
          node, monitor.probeNamedNode(node).thenApply(unused -> context.clock().getMillis()));
    }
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
    return monitor.waitAcrossGaps(
        lastChangeMillis,
        context.getFailoverSettings().deadline(),
        Duration.ZERO,
        () ->
            context.clock().getMillis() - lastChangeMillis >= settleTime.toMillis()
                && !monitor.isElectionUnderWay()
                && findReaction(disruptionMillis)
                    .filter(monitor.listPrimaries()::contains)
                    .filter(this::followsEffect)
                    .isPresent());
  }

  private boolean followsEffect(RoleObservation promotion) {
    CompletableFuture<Long> probeMillis = probeMillisByNode.get(promotion.node());
    return probeMillis == null || promotion.millis() > probeMillis.getNow(Long.MAX_VALUE);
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
