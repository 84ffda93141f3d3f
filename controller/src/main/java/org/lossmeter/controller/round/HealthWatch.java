package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.core.observation.LoadObservation;
import org.lossmeter.core.observation.UnplannedFault;
import org.lossmeter.transport.Failures;

/** Detects that a trial is degraded before its fault, so that it can end and queue again. */
final class HealthWatch {
  private static final Duration LOAD_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLUSTER_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  /** The share that the verdict requires around the fault. */
  private static final int MIN_OFFERED_PERCENT = 97;

  /** A shorter shortfall is only recorded, because the load may recover before the fault. */
  private static final long SUSTAINED_SHORTFALL_MILLIS = 15_000;

  private final TrialContext context;
  private final String primary;
  private final CompletableFuture<List<UnplannedFault>> degradation = new CompletableFuture<>();
  private @Nullable LoadObservation previousCounters;
  private @Nullable LoadObservation shortfallStart;
  private boolean stopped;

  HealthWatch(TrialContext context, String primary) {
    this.context = context;
    this.primary = primary;
  }

  /**
   * Checks the trial until {@link #stopWatching}, and completes if it is degraded. The result lacks
   * what the role history and the counters show.
   */
  CompletableFuture<List<UnplannedFault>> awaitDegradation() {
    repeatCheck(
        LOAD_CHECK_INTERVAL,
        () ->
            context
                .workers()
                .observeLoad()
                .thenApply(
                    counters ->
                        recordCounters(counters) || hasUnplannedPromotion()
                            ? Optional.of(List.of())
                            : Optional.empty()));
    // A harness fault can make a healthy cluster look unreachable.
    if (context.plan().settings().harnessFaults().isEmpty()) {
      repeatCheck(CLUSTER_CHECK_INTERVAL, this::checkCluster);
    }
    return degradation;
  }

  void stopWatching() {
    stopped = true;
  }

  /** Returns the counters at which the harness began to fall behind, or else those of the start. */
  LoadObservation getShortfallStart() {
    return Objects.requireNonNullElse(shortfallStart, LoadObservation.ZERO);
  }

  /**
   * Returns a value, as {@link #awaitDegradation} does, if the cluster is not fit for the fault.
   */
  CompletableFuture<Optional<List<UnplannedFault>>> checkCluster() {
    CompletableFuture<List<UnplannedFault>> replication =
        context
            .timers()
            .callWithRetries(
                "confirming replication",
                context.getFailoverSettings().detectionTimeout(),
                () ->
                    context
                        .timers()
                        .awaitReply(context.cluster().confirmReplication(primary), REPLY_TIMEOUT))
            .handle(
                (unused, failure) ->
                    failure == null
                        ? List.of()
                        : List.of(
                            new UnplannedFault(
                                UnplannedFault.Kind.REPLICATION_DOWN,
                                primary,
                                Failures.describeFailure(failure))));
    return replication.thenApply(
        faults ->
            faults.isEmpty() && !hasUnplannedPromotion() ? Optional.empty() : Optional.of(faults));
  }

  private void repeatCheck(
      Duration interval, Supplier<CompletableFuture<Optional<List<UnplannedFault>>>> check) {
    Timers timers = context.timers();
    timers.superviseTask(
        timers
            .awaitDelay(interval)
            .thenCompose(
                unused ->
                    timers.repeatUntil(
                        interval,
                        () ->
                            stopped
                                ? CompletableFuture.completedFuture(true)
                                : check
                                    .get()
                                    .thenApply(
                                        faults -> {
                                          faults.ifPresent(degradation::complete);
                                          return faults.isPresent();
                                        }))));
  }

  private boolean hasUnplannedPromotion() {
    return context.monitor().getHistory().listPromotions(Long.MIN_VALUE, Long.MAX_VALUE).size() > 1;
  }

  /** Returns whether the harness has been behind for a sustained time without a planned cause. */
  private boolean recordCounters(LoadObservation counters) {
    LoadObservation previous = previousCounters;
    previousCounters = counters;
    if (previous == null
        || (counters.countOffered() - previous.countOffered()) * 100
            >= (counters.scheduled() - previous.scheduled()) * MIN_OFFERED_PERCENT) {
      shortfallStart = null;
      return false;
    }
    if (shortfallStart == null) {
      shortfallStart = previous;
    }
    return counters.millis() - shortfallStart.millis() >= SUSTAINED_SHORTFALL_MILLIS
        && context.plan().settings().harnessFaults().isEmpty();
  }
}
