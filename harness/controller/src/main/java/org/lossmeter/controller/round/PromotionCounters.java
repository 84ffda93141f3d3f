package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;

/** Takes the workers' counters after each promotion that follows a fault's first injection. */
final class PromotionCounters {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final TrialContext context;
  private final String keyPrefix;
  private final long faultMillis;
  private long promotionMillis = -1;
  private @Nullable CompletableFuture<LoadObservation> counters;
  private boolean stopped;

  PromotionCounters(TrialContext context, String keyPrefix, long faultMillis) {
    this.context = context;
    this.keyPrefix = keyPrefix;
    this.faultMillis = faultMillis;
  }

  void startWatching() {
    context
        .timers()
        .superviseTask(
            context
                .timers()
                .repeatUntil(
                    POLL_INTERVAL,
                    () -> {
                      if (!stopped && findLastPromotionMillis() > faultMillis) {
                        updateCounters();
                      }
                      return CompletableFuture.completedFuture(stopped);
                    }));
  }

  void stopWatching() {
    stopped = true;
  }

  /** Returns the counters at the last promotion or, without one, those at the first call. */
  CompletableFuture<LoadObservation> updateCounters() {
    long millis = findLastPromotionMillis();
    if (counters == null || millis != promotionMillis) {
      promotionMillis = millis;
      LogKey<LoadObservation> key = new LogKey<>(keyPrefix + millis, LoadObservation.class);
      counters =
          context
              .log()
              .findRecovered(key)
              .map(this::limitToKnownAcks)
              .orElseGet(() -> context.log().computeOnce(key, context.workers()::observeLoad));
    }
    return counters;
  }

  /**
   * Lowers the ack counts of an earlier controller's {@code recovered} counters to the current
   * ones, which lack the dead workers. Only a status of every worker makes each later increase a
   * new ack.
   */
  private CompletableFuture<LoadObservation> limitToKnownAcks(LoadObservation recovered) {
    return context
        .workers()
        .observeLoad()
        .thenApply(
            unused ->
                context.workers().getHistory().countKnownWorkers()
                        < context.plan().settings().load().workers()
                    ? recovered
                    : limitAcks(recovered, context.workers().getKnownCounters()));
  }

  private static LoadObservation limitAcks(LoadObservation recovered, LoadObservation limits) {
    Map<String, Long> acknowledgedByNode = new TreeMap<>(recovered.acknowledgedByNode());
    acknowledgedByNode.replaceAll(
        (node, count) -> Math.min(count, limits.countAcknowledgedBy(node)));
    return new LoadObservation(
        recovered.millis(),
        recovered.scheduled(),
        recovered.sent(),
        recovered.skipped(),
        recovered.stalled(),
        recovered.ledgerStallMillis(),
        acknowledgedByNode);
  }

  private long findLastPromotionMillis() {
    return context.monitor().getHistory().listPromotions(faultMillis, Long.MAX_VALUE).stream()
        .mapToLong(RoleObservation::millis)
        .reduce(faultMillis, Math::max);
  }
}
