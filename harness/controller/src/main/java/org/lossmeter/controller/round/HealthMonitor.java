package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.settings.FailoverSettings;

/** Detects that a trial is degraded before its fault, so that it can end and queue again. */
final class HealthMonitor {
  private static final Duration LOAD_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLUSTER_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private static final long HISTORY_MILLIS = 20_000;

  /**
   * Less shortfall within the history is only recorded, because the load may recover before the
   * fault.
   */
  private static final long SUSTAINED_SHORTFALL_MILLIS = 12_000;

  private final TrialContext context;
  private final String primary;
  private final boolean firstRound;
  private final CompletableFuture<List<UnplannedFault>> degradation = new CompletableFuture<>();
  private final List<LoadObservation> history = new ArrayList<>();
  private boolean stopped;

  HealthMonitor(TrialContext context, String primary, boolean firstRound) {
    this.context = context;
    this.primary = primary;
    this.firstRound = firstRound;
  }

  /**
   * Checks the trial until {@link #stopMonitoring}, and completes if it is degraded. The result
   * lacks what the role history and the counters show.
   */
  CompletableFuture<List<UnplannedFault>> awaitDegradation() {
    repeatCheck(
        LOAD_CHECK_INTERVAL, () -> context.workers().observeLoad().thenApply(this::checkCounters));
    // A harness fault can make a healthy cluster look unreachable.
    if (context.plan().settings().harnessFaults().isEmpty()) {
      repeatCheck(CLUSTER_CHECK_INTERVAL, this::checkCluster);
    }
    return degradation;
  }

  void stopMonitoring() {
    stopped = true;
  }

  /** Returns the counters at the start of the interval that the last load check covered. */
  LoadObservation getIntervalStart() {
    return history.isEmpty() ? LoadObservation.ZERO : history.get(0);
  }

  /**
   * Returns whether the load since {@code windowStart}, which is null if it was not observed, is
   * fit for the fault.
   */
  CompletableFuture<Boolean> checkWindow(@Nullable LoadObservation windowStart) {
    boolean unchecked = firstRound && !canQueueAgain();
    if (unchecked || windowStart == null) {
      return CompletableFuture.completedFuture(unchecked);
    }
    return context
        .workers()
        .observeLoad()
        .thenApply(
            counters -> {
              history.clear();
              history.add(windowStart);
              return !hasShortfall(windowStart, counters);
            });
  }

  /**
   * Returns a value, as {@link #awaitDegradation} does, if the cluster is not fit for the fault.
   */
  CompletableFuture<Optional<List<UnplannedFault>>> checkCluster() {
    return context
        .machines()
        .repeatIfInterrupted(this::findOutage, List::isEmpty)
        .thenApply(
            outage ->
                outage.isEmpty() || context.machines().listFailures().isEmpty()
                    ? outage
                    : context.machines().listFailures())
        .thenCombine(
            context.serverChanges().checkServers(),
            (faults, unused) ->
                faults.isEmpty() && !hasUnplannedPromotion()
                    ? Optional.empty()
                    : Optional.of(faults));
  }

  private CompletableFuture<List<UnplannedFault>> findOutage() {
    long startMillis = context.clock().getMillis();
    return confirmReplication()
        .thenApply(unused -> List.<UnplannedFault>of())
        .exceptionally(failure -> List.of(describeOutage(startMillis, failure)));
  }

  private CompletableFuture<?> confirmReplication() {
    Timers timers = context.timers();
    FailoverSettings failover = context.getFailoverSettings();
    return timers.callWithRetries(
        "confirming replication",
        firstRound ? failover.detectionTimeout() : failover.deadline(),
        () -> timers.awaitReply(context.cluster().confirmReplication(primary), REPLY_TIMEOUT));
  }

  private UnplannedFault describeOutage(long startMillis, Throwable failure) {
    return new UnplannedFault(
        UnplannedFault.Kind.REPLICATION_DOWN,
        primary,
        Failures.describeFailure(failure),
        startMillis,
        context.clock().getMillis());
  }

  private Optional<List<UnplannedFault>> checkCounters(LoadObservation counters) {
    return recordCounters(counters) || hasUnplannedPromotion()
        ? Optional.of(List.of())
        : Optional.empty();
  }

  private void repeatCheck(
      Duration interval, Supplier<CompletableFuture<Optional<List<UnplannedFault>>>> check) {
    Supplier<CompletableFuture<Boolean>> iteration =
        () ->
            stopped
                ? CompletableFuture.completedFuture(true)
                : check.get().thenApply(this::reportDegradation);
    Timers timers = context.timers();
    timers.superviseTask(
        timers.awaitDelay(interval).thenCompose(unused -> timers.repeatUntil(interval, iteration)));
  }

  private boolean reportDegradation(Optional<List<UnplannedFault>> faults) {
    faults.ifPresent(degradation::complete);
    return faults.isPresent();
  }

  private boolean hasUnplannedPromotion() {
    return context.monitor().getHistory().listPromotions(Long.MIN_VALUE, Long.MAX_VALUE).size() > 1;
  }

  /** Returns whether the load has fallen short for a sustained time without a planned cause. */
  private boolean recordCounters(LoadObservation counters) {
    history.removeIf(old -> counters.millis() - old.millis() > HISTORY_MILLIS);
    history.add(counters);
    long shortfallMillis =
        IntStream.range(1, history.size())
            .filter(index -> hasShortfall(history.get(index - 1), history.get(index)))
            .mapToLong(index -> history.get(index).millis() - history.get(index - 1).millis())
            .sum();
    return firstRound
        && shortfallMillis >= SUSTAINED_SHORTFALL_MILLIS
        && context.plan().settings().harnessFaults().isEmpty();
  }

  private boolean hasShortfall(LoadObservation start, LoadObservation end) {
    LoadInterval interval = new LoadInterval(start, end);
    return LoadRules.hasOfferShortfall(
            interval.countIncrease(LoadObservation::countOffered),
            interval.countIncrease(LoadObservation::scheduled))
        || (canQueueAgain() && LoadRules.hasAckShortfall(interval.countAcks(primary), interval));
  }

  /**
   * Only a campaign runs a trial again, only before its first fault, and a planned harness fault
   * would recur. Any other trial gets its fault on an overloaded database too, since it can still
   * find a loss.
   */
  boolean canQueueAgain() {
    return firstRound
        && !context.plan().labels().isEmpty()
        && context.plan().settings().harnessFaults().isEmpty();
  }
}
