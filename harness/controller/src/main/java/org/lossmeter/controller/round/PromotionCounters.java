package org.lossmeter.controller.round;

import java.time.Duration;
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
      counters =
          context
              .log()
              .computeOnce(
                  new LogKey<>(keyPrefix + millis, LoadObservation.class),
                  context.workers()::observeLoad);
    }
    return counters;
  }

  private long findLastPromotionMillis() {
    return context.monitor().getHistory().listPromotions(faultMillis, Long.MAX_VALUE).stream()
        .mapToLong(RoleObservation::millis)
        .reduce(faultMillis, Math::max);
  }
}
