package org.lossmeter.coordinator.reproduction;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.attempt.AttemptContext;
import org.lossmeter.coordinator.attempt.AttemptPlans;
import org.lossmeter.coordinator.attempt.AttemptRunner;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.campaign.SetupLimit;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Reservations;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/**
 * Runs single trials side by side. They belong to no campaign, so no agent, state directory or
 * report takes them as evidence. Confined to one thread.
 */
final class TrialPool implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** How long the queued trials wait for lost machines. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** The time in which a trial that has exceeded its timeout may finish its round. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

  /**
   * @param index the position of the trial's settings in the request
   */
  record Outcome(
      int index,
      TrialSettings settings,
      TrialResult result,
      AttemptSummary summary,
      Duration duration) {}

  private record StartedTrial(
      AttemptRunner runner, Placement placement, long startNanos, Future<Outcome> outcome) {}

  private final Fleet fleet;
  private final RunOptions options;
  private final int maxParallel;
  private final AttemptContext context;
  private final DataRetention retention;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private int startedCount;

  TrialPool(Fleet fleet, RunOptions options, int maxParallel) {
    this.fleet = fleet;
    this.options = options;
    this.maxParallel = maxParallel;
    this.context =
        new AttemptContext(
            fleet,
            LocalConfiguration.load(options.fleet().localConfigurationFile()),
            options.cancellation(),
            options.log());
    this.retention = new DataRetention(options.keepData(), options.dataBudgetBytes());
  }

  /** Returns how many trials with {@code settings} run at once, from 1 to {@code limit}. */
  int countSlots(TrialSettings settings, int limit) {
    return Math.max(
        1,
        Placer.countConcurrentTrials(
            ResourceModel.estimateDemand(settings),
            fleet.listAvailableMachines(),
            Math.min(limit, maxParallel)));
  }

  /**
   * Returns the outcomes in the order of {@code trials}. After a cancellation, it starts no trial.
   *
   * @param timeout ends a trial early; null for none
   */
  List<Outcome> runTrials(List<TrialSettings> trials, @Nullable Duration timeout)
      throws IOException, InterruptedException {
    return runTrials(trials, timeout, outcome -> false);
  }

  /** Once an outcome is {@code decisive}, it starts no trial, and lets the running ones finish. */
  List<Outcome> runTrials(
      List<TrialSettings> trials, @Nullable Duration timeout, Predicate<Outcome> decisive)
      throws IOException, InterruptedException {
    List<StartedTrial> started = new ArrayList<>();
    long busyNanos = System.nanoTime();
    while (true) {
      fleet.requireControl();
      List<StartedTrial> running =
          started.stream().filter(trial -> !trial.outcome.isDone()).toList();
      boolean hasQueuedTrial =
          started.size() < trials.size()
              && !options.cancellation().isCancelled()
              && !hasOutcome(started, decisive);
      if (!running.isEmpty()) {
        busyNanos = System.nanoTime();
      } else if (!hasQueuedTrial) {
        return collectOutcomes(started);
      } else if (System.nanoTime() - busyNanos > IDLE_TIMEOUT.toNanos()) {
        options
            .cancellation()
            .cancel("a lack of reachable machines with free memory and disk", Duration.ZERO);
      }
      if (hasQueuedTrial && running.size() < maxParallel) {
        TrialSettings settings = trials.get(started.size());
        placeTrial(settings, running)
            .ifPresent(
                placement -> started.add(startTrial(started.size(), settings, placement, timeout)));
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Applies a campaign's limits on the machines' measured use and on concurrent set-ups. */
  private Optional<Placement> placeTrial(TrialSettings settings, List<StartedTrial> running) {
    List<MachineLoad> machines = fleet.listAvailableMachines();
    Reservations reservations = fleet.getReservations();
    SetupLimit setupLimit =
        SetupLimit.create(
            reservations,
            machines,
            running.stream()
                .filter(
                    trial ->
                        SetupLimit.isStarting(
                            trial.runner.getProgress(), System.nanoTime() - trial.startNanos))
                .map(StartedTrial::placement)
                .toList());
    return Placer.placeTrials(
            List.of(ResourceModel.estimateDemand(settings)).iterator(),
            machines.stream().map(reservations::applyUsage).toList())
        .stream()
        .findFirst()
        .filter(setupLimit::tryStart);
  }

  private StartedTrial startTrial(
      int index, TrialSettings settings, Placement placement, @Nullable Duration timeout) {
    String name = String.format(Locale.ROOT, "%04d", ++startedCount);
    Path directory = options.outputDirectory().resolve("trials").resolve(name);
    Cancellation cancellation = options.cancellation().createChild();
    if (timeout != null) {
      CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> cancellation.cancel("the timeout of a candidate", GRACE_PERIOD));
    }
    fleet.warnOfSharedLedgerMachines(placement);
    AttemptRunner runner =
        new AttemptRunner(
            context.withCancellation(cancellation).withLogPrefix("Trial " + name + ": "),
            directory,
            AttemptPlans.createInfo(settings, options.fleet().createAttemptLabels(), placement),
            placement);
    Runnable release = fleet.getReservations().reserveResources(placement);
    long startNanos = System.nanoTime();
    Future<Outcome> outcome =
        executor.submit(
            () -> {
              try {
                TrialResult result = runner.runAttempt(progress -> {});
                runner.stopProcesses(retention, result, /* lossExpected= */ true);
                if (!DataRetention.isKept(directory)) {
                  runner.deleteAgentFiles();
                }
                AttemptSummary summary =
                    AttemptReader.readSummary(options.outputDirectory(), directory, result);
                return new Outcome(
                    index,
                    settings,
                    result,
                    summary,
                    Duration.ofNanos(System.nanoTime() - startNanos));
              } finally {
                release.run();
              }
            });
    return new StartedTrial(runner, placement, startNanos, outcome);
  }

  /** Also returns true if a trial's thread failed, which {@link #collectOutcomes} reports. */
  private static boolean hasOutcome(List<StartedTrial> trials, Predicate<Outcome> condition)
      throws InterruptedException {
    for (StartedTrial trial : trials) {
      try {
        if (trial.outcome.isDone() && condition.test(trial.outcome.get())) {
          return true;
        }
      } catch (ExecutionException e) {
        return true;
      }
    }
    return false;
  }

  private static List<Outcome> collectOutcomes(List<StartedTrial> trials)
      throws IOException, InterruptedException {
    List<Outcome> outcomes = new ArrayList<>();
    for (StartedTrial trial : trials) {
      try {
        outcomes.add(trial.outcome.get());
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException cause) {
          throw cause;
        }
        throw new IllegalStateException("a trial's thread failed", e.getCause());
      }
    }
    return outcomes;
  }
}
