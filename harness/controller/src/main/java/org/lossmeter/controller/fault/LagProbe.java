package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepEffect;

/** Measures how long the replicas take to apply what the primary has received. */
record LagProbe(TrialContext context) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);
  private static final long MAX_BASELINE_MILLIS = 2_000;

  /** Lag has increased if it exceeds twice the baseline by this much. */
  private static final long MIN_INCREASE_MILLIS = 250;

  /** Returns the lag of each replica that keeps up, in milliseconds. */
  CompletableFuture<Map<String, Long>> measureBaseline() {
    Map<String, Long> timeouts = new TreeMap<>();
    context.monitor().listStatuses().stream()
        .filter(status -> !status.primary())
        .forEach(status -> timeouts.put(status.node(), MAX_BASELINE_MILLIS));
    return measureLags(timeouts)
        .thenApply(
            lags -> {
              lags.values().removeIf(lag -> lag >= MAX_BASELINE_MILLIS);
              return lags;
            });
  }

  /** Counts a target whose lag has increased, and a primary if that of any replica has. */
  CompletableFuture<List<StepEffect>> listIncreases(
      Map<String, Long> baseline, List<String> targets) {
    Map<String, Long> thresholds = new TreeMap<>(baseline);
    thresholds.replaceAll((node, lag) -> 2 * lag + MIN_INCREASE_MILLIS);
    Optional<String> primary = findPrimary();
    return measureLags(thresholds)
        .thenApply(
            lags -> {
              lags.entrySet().retainAll(thresholds.entrySet());
              return targets.stream()
                  .filter(
                      target ->
                          primary.equals(Optional.of(target))
                              ? !lags.isEmpty()
                              : lags.containsKey(target))
                  .map(target -> StepEffect.ofProcess(target, 1))
                  .toList();
            });
  }

  /** Returns each replica's lag, up to its timeout. One that does not reply is left out. */
  private CompletableFuture<Map<String, Long>> measureLags(Map<String, Long> timeouts) {
    CompletableFuture<NodeStatus> primary =
        Futures.createCompleted().thenCompose(unused -> requestStatus(findPrimary().orElseThrow()));
    Map<String, Long> lags = new TreeMap<>();
    return Futures.awaitAll(
            timeouts.entrySet().stream()
                .map(
                    replica ->
                        primary
                            .thenCompose(
                                status ->
                                    measureLag(
                                        replica.getKey(), status.received(), replica.getValue()))
                            .thenAccept(lag -> lags.put(replica.getKey(), lag))))
        .handle((unused, failure) -> lags);
  }

  /** Returns the time until the last request that found {@code replica} behind {@code position}. */
  private CompletableFuture<Long> measureLag(
      String replica, Position position, long timeoutMillis) {
    long startMillis = context.clock().getMillis();
    AtomicLong lagMillis = new AtomicLong();
    return context
        .timers()
        .repeatUntil(
            POLL_INTERVAL,
            () -> {
              long elapsedMillis =
                  Math.min(timeoutMillis, context.clock().getMillis() - startMillis);
              return requestStatus(replica)
                  .thenApply(
                      status ->
                          status.applied().compareTo(position) >= 0
                              || lagMillis.updateAndGet(previous -> elapsedMillis)
                                  == timeoutMillis);
            })
        .thenApply(unused -> lagMillis.get());
  }

  private CompletableFuture<NodeStatus> requestStatus(String node) {
    return context.timers().awaitReply(context.cluster().getStatus(node), REPLY_TIMEOUT);
  }

  Optional<String> findPrimary() {
    return context
        .monitor()
        .getHistory()
        .findLastPrimary(Long.MAX_VALUE)
        .map(RoleObservation::node);
  }
}
