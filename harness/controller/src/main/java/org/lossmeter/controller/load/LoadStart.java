package org.lossmeter.controller.load;

import java.time.Duration;
import java.util.Collection;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.RateSearch;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.settings.TrialSettings;

/**
 * Starts the load, and runs the search for {@code load.rate: auto}. Fault offsets, the load's
 * length and its counters begin where the search ends.
 */
public final class LoadStart {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final LogKey<RateChoice> RATE_CHOICE = new LogKey<>("load/rate", RateChoice.class);

  private final TrialContext context;
  private final WorkerGroup workers;
  private TrialSettings settings;
  private long originMillis;
  private boolean workerPosition;

  record RateChoice(long rate, RateSchedule schedule, LoadObservation counters) {}

  public LoadStart(TrialContext context) {
    this.context = context;
    this.workers = context.workers();
    this.settings = context.plan().settings();
  }

  /** Returns the trial's settings with the chosen rate. */
  public TrialSettings getSettings() {
    return settings;
  }

  /** Returns the time from which the load has its final rate. */
  public long getOriginMillis() {
    return originMillis;
  }

  /** Returns whether a worker knew the current position of the load in {@link #recoverPosition}. */
  public boolean hasWorkerPosition() {
    return workerPosition;
  }

  /** Adopts the predecessors' rate, and returns a time that none of their observations exceeds. */
  public CompletableFuture<Long> recoverPosition() {
    return workers
        .recoverPosition()
        .thenApply(
            position -> {
              workerPosition = position.advancing();
              context.log().findRecovered(RATE_CHOICE).ifPresent(this::adoptChoice);
              return Math.max(position.millis(), context.log().getRecoveredMillis());
            });
  }

  /**
   * Starts the load and the clock at {@code elapsedMillis}, then runs {@code startListener}, and
   * completes once the rate is final.
   */
  public CompletableFuture<Void> startLoad(long elapsedMillis, Runnable startListener) {
    if (!settings.load().autoRate()) {
      return workers.startLoad(elapsedMillis).thenRun(startListener);
    }
    RateSearch search =
        new RateSearch(
            settings.load().rate(),
            settings.conditions().computeMaxLatency(),
            workers.getSchedule(),
            elapsedMillis);
    workers.setSchedule(search.getSchedule());
    return workers
        .startLoad(elapsedMillis)
        .thenRun(startListener)
        .thenRun(
            () -> context.progress().setActivity("measuring the rate that the cluster sustains"))
        .thenCompose(
            unused -> context.timers().repeatUntil(SAMPLE_INTERVAL, () -> takeSample(search)))
        .thenCompose(unused -> workers.observeLoad())
        .thenCompose(
            counters ->
                context
                    .log()
                    .decideValue(
                        RATE_CHOICE,
                        new RateChoice(search.getRate(), search.getSchedule(), counters)))
        .thenAccept(this::adoptChoice);
  }

  private CompletableFuture<Boolean> takeSample(RateSearch search) {
    return CompletableFuture.allOf(workers.observeLoad(), context.monitor().probeReachableNodes())
        .thenApply(
            unused -> {
              Collection<NodeStatus> statuses = context.monitor().listStatuses();
              OptionalLong primaryOffset = findLowestOffset(statuses, true);
              OptionalLong replicaOffset = findLowestOffset(statuses, false);
              boolean offsetsKnown = primaryOffset.isPresent() && replicaOffset.isPresent();
              search.acceptSample(
                  new RateSearch.Sample(
                      context.clock().getMillis(),
                      workers.getHistory().sumSlots(),
                      workers.getHistory().countInFlight(),
                      offsetsKnown ? primaryOffset.getAsLong() : 0,
                      offsetsKnown ? replicaOffset.getAsLong() : 0));
              workers.setSchedule(search.getSchedule());
              return search.isFinished();
            });
  }

  private static OptionalLong findLowestOffset(Collection<NodeStatus> statuses, boolean primary) {
    return statuses.stream()
        .filter(status -> status.primary() == primary)
        .mapToLong(status -> status.applied().offset())
        .min();
  }

  private void adoptChoice(RateChoice choice) {
    settings = settings.withRate(choice.rate());
    originMillis = choice.counters().millis();
    workers.setMeasuredRate(choice.rate());
    workers.setSchedule(choice.schedule());
    workers.setBaseline(choice.counters());
  }
}
