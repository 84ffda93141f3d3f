package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.load.LoadHistory;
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
  private boolean recovered;
  private boolean stopped;

  PromotionCounters(TrialContext context, String keyPrefix, long faultMillis) {
    this.context = context;
    this.keyPrefix = keyPrefix;
    this.faultMillis = faultMillis;
  }

  void startMonitoring() {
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

  void stopMonitoring() {
    stopped = true;
  }

  /** Returns the counters at the last promotion or, without one, those at the first call. */
  CompletableFuture<LoadObservation> updateCounters() {
    long millis = findLastPromotionMillis();
    if (counters == null || millis != promotionMillis) {
      promotionMillis = millis;
      LogKey<LoadObservation> key = new LogKey<>(keyPrefix + millis, LoadObservation.class);
      Optional<LoadObservation> saved = context.log().findRecovered(key);
      recovered = saved.isPresent();
      counters =
          saved
              .map(earlier -> context.workers().observeLoad().thenApply(unused -> earlier))
              .orElseGet(() -> context.log().computeOnce(key, context.workers()::observeLoad));
    }
    return recovered ? counters.thenApply(this::limitToKnownAcks) : counters;
  }

  /**
   * Lowers the ack counts that an earlier controller {@code saved} to those of this one's first
   * statuses, which lack the dead workers. The earlier acks of a worker that is still silent would
   * later pass for new ones, so that needs a status of every worker, or a new ack.
   */
  private LoadObservation limitToKnownAcks(LoadObservation saved) {
    LoadHistory history = context.workers().getHistory();
    boolean complete = history.countKnownWorkers() >= context.plan().settings().load().workers();
    LoadObservation known = context.workers().getKnownCounters();
    Map<String, Long> acknowledgedByNode = new TreeMap<>(saved.acknowledgedByNode());
    acknowledgedByNode.replaceAll(
        (node, count) -> {
          long newAckCount = history.countObservedAcks(node);
          return complete || newAckCount > 0
              ? Math.min(count, known.countAcknowledgedBy(node) - newAckCount)
              : count;
        });
    return new LoadObservation(
        saved.millis(),
        saved.scheduled(),
        saved.sent(),
        saved.skipped(),
        saved.stalled(),
        saved.ledgerStallMillis(),
        acknowledgedByNode);
  }

  private long findLastPromotionMillis() {
    return context.monitor().getHistory().listPromotions(faultMillis, Long.MAX_VALUE).stream()
        .mapToLong(RoleObservation::millis)
        .reduce(faultMillis, Math::max);
  }
}
