package org.lossmeter.controller.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.async.Timers;

/**
 * Measures how long each worker has left a request unanswered, so that one pause of a worker delays
 * the steps of a fault only once.
 */
final class WorkerSilence {
  /** Less than the delay at which a step counts as late. */
  static final Duration MAX_AWAITED_SILENCE = Duration.ofMillis(400);

  private final Timers timers;
  private final Map<String, Long> startNanosByWorker = new HashMap<>();

  WorkerSilence(Timers timers) {
    this.timers = timers;
  }

  /** Returns {@code reply}, until which {@code worker} counts as silent. */
  <T> CompletableFuture<T> trackReply(String worker, CompletableFuture<T> reply) {
    startNanosByWorker.putIfAbsent(worker, timers.getNanos());
    return reply.whenComplete((value, failure) -> startNanosByWorker.remove(worker));
  }

  /** Fails once {@code worker} has been silent for {@link #MAX_AWAITED_SILENCE}. */
  <T> CompletableFuture<T> limitWait(String worker, CompletableFuture<T> reply) {
    long nowNanos = timers.getNanos();
    long silentNanos = nowNanos - startNanosByWorker.getOrDefault(worker, nowNanos);
    return timers.awaitReply(reply, MAX_AWAITED_SILENCE.minusNanos(silentNanos));
  }
}
