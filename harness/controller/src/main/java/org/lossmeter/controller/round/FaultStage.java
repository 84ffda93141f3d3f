package org.lossmeter.controller.round;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.fault.FaultRun;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.controller.load.PlannedHolds;
import org.lossmeter.controller.load.SampleCollector;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.settings.FaultStep;

/**
 * The first part of a round: steady load, the markers, the fault's steps and the end of their
 * effects.
 */
final class FaultStage {
  private static final int MAX_WINDOW_REPEAT_COUNT = 2;
  private static final Duration LIFT_RETRY_DELAY = Duration.ofMillis(100);

  private final TrialContext context;
  private final RoundPlan round;
  private final HarnessFaults harnessFaults;
  private final FaultRun run;
  private final HealthMonitor health;
  private final LoadWindow window;
  private final LogKey<WindowCounters> windowKey;
  private final LongConsumer injectionListener;
  private final InjectionMonitor injections;
  private @Nullable SampleCollector samples;
  private boolean stepsRunning;
  private boolean effectsLasting;
  private boolean liftRetried;
  private long earlierLimitRefusalCount;
  private WindowCounters counters = new WindowCounters(null, null);

  /** The counters at the window's marker and at the marker of the first injection. */
  record WindowCounters(@Nullable LoadObservation start, @Nullable LoadObservation end) {}

  /** {@code injectionListener} gets a time just before the first injection. */
  FaultStage(
      TrialContext context,
      RoundPlan round,
      HarnessFaults harnessFaults,
      LongConsumer injectionListener) {
    this.context = context;
    this.round = round;
    this.harnessFaults = harnessFaults;
    this.health = new HealthMonitor(context, round.primary(), round.number() == 1);
    this.window = new LoadWindow(context, round.number());
    this.windowKey = round.createKey("window", WindowCounters.class);
    this.injections = new InjectionMonitor(context);
    this.injectionListener = injectionListener;
    this.run =
        new FaultRun(
            context,
            round.getIdPrefix(),
            round.draw(),
            round.primary(),
            this::injectBetweenMarkers);
    run.setInjectionListener(
        (step, confirmation) ->
            injections.monitorInjection(step, run.listStepsSoFar(), confirmation));
    run.recoverSteps();
  }

  /** Returns whether this controller or an earlier one may have injected a step. */
  boolean hasBegun() {
    return run.hasBegun();
  }

  CompletableFuture<Void> fetchEffects() {
    return run.fetchEffects();
  }

  /** Describes the round while {@link #runStage} has no result. */
  RoundReport describeProgress() {
    RoundObservation observation =
        new RoundObservation(
            run.listStepsSoFar(), false, null, counters.start(), counters.end(), null, null, null);
    return new RoundReport(observation, false, List.of(), List.of());
  }

  /**
   * Returns whether the fault may still depose the current primary or bring back a deposed one. A
   * trial with one round has no cursor and must read every row, so it does that only for further
   * steps, or while a silent agent may end the attempt before its final read.
   */
  boolean mayChangePrimary() {
    return stepsRunning
        || (effectsLasting && (liftRetried || context.plan().settings().fault().count() > 1));
  }

  /**
   * The load is steady from {@code steadyMillis}, and the first step is due at {@code dueMillis}.
   */
  CompletableFuture<RoundReport> runStage(long steadyMillis, long dueMillis) {
    if (run.hasBegun()) {
      return finishInterruptedFault();
    }
    return awaitFirstInjection(steadyMillis, dueMillis)
        .thenCompose(
            degradation ->
                degradation.isEmpty() && run.hasInjection()
                    ? injectFault()
                    : withholdFault(degradation));
  }

  /**
   * Runs everything before the first injection. Returns early, with a value, if the trial is
   * degraded or asked to stop.
   */
  private CompletableFuture<Optional<List<UnplannedFault>>> awaitFirstInjection(
      long steadyMillis, long dueMillis) {
    long startMillis = Math.max(dueMillis, context.clock().getMillis());
    CompletableFuture<Void> windowEnd =
        window.runWindow(steadyMillis, startMillis + run.computeLeadingDuration().toMillis());
    CompletableFuture<List<UnplannedFault>> degradation =
        run.hasInjection() ? health.awaitDegradation() : new CompletableFuture<>();
    // The coordinator asks for a stop only once the first round has begun.
    context.progress().awaitStopRequest().thenRun(() -> degradation.complete(List.of()));
    return CompletableFuture.anyOf(degradation, context.clock().awaitTime(startMillis))
        .thenCompose(
            first -> {
              health.stopMonitoring();
              return degradation.isDone()
                  ? degradation.thenApply(Optional::of)
                  : run.runLeadingSteps()
                      .thenCompose(unused -> windowEnd)
                      .thenCompose(unused -> checkHealth(MAX_WINDOW_REPEAT_COUNT));
            });
  }

  /** Repeats a window whose load fell short, up to {@code repeatCount} times. */
  private CompletableFuture<Optional<List<UnplannedFault>>> checkHealth(int repeatCount) {
    return health
        .checkWindow(window.getStartCounters(context.clock().getMillis()))
        .thenCompose(loadFit -> loadFit ? health.checkCluster() : handleLowLoad(repeatCount));
  }

  private CompletableFuture<Optional<List<UnplannedFault>>> handleLowLoad(int repeatCount) {
    return health
        .checkCluster()
        .thenCompose(
            degradation -> {
              if (degradation.isPresent()) {
                return CompletableFuture.completedFuture(degradation);
              }
              if (repeatCount > 0) {
                return window.repeatWindow().thenCompose(unused -> checkHealth(repeatCount - 1));
              }
              return CompletableFuture.completedFuture(
                  health.canQueueAgain() ? Optional.of(List.of()) : Optional.empty());
            });
  }

  private CompletableFuture<RoundReport> withholdFault(Optional<List<UnplannedFault>> degradation) {
    boolean degraded = degradation.isPresent() && run.hasInjection();
    window.cancelMarker();
    if (degraded) {
      harnessFaults.cancelPendingFaults();
    }
    LoadObservation start = health.getIntervalStart();
    return run.collectObservations()
        .thenCombine(
            context.workers().observeLoad(),
            (steps, end) ->
                new RoundReport(
                    new RoundObservation(steps, true, null, start, end, end, null, null),
                    degraded,
                    degradation.orElse(List.of()),
                    List.of()));
  }

  private CompletableFuture<RoundReport> injectFault() {
    context.monitor().saveObservations();
    return CompletableFuture.allOf(context.agents().recordFaultStart(), run.saveFirstIntent())
        .thenCompose(
            unused ->
                window.isTooLong()
                    ? renewWindow(MAX_WINDOW_REPEAT_COUNT)
                    : Futures.createCompleted())
        .thenRun(() -> stepsRunning = true)
        .thenCompose(unused -> run.runRemainingSteps())
        .thenCompose(unused -> endEffects(true, run::liftEffects));
  }

  /** Marks a new window, and up to {@code repeatCount} more while their load falls short. */
  private CompletableFuture<Void> renewWindow(int repeatCount) {
    return window
        .repeatWindow()
        .thenCompose(
            unused -> health.checkWindow(window.getStartCounters(context.clock().getMillis())))
        .thenCompose(
            loadFit ->
                loadFit || repeatCount == 0
                    ? window.renewIfTooLong()
                    : renewWindow(repeatCount - 1));
  }

  /** The remaining steps are dropped, because their timing is lost. */
  private CompletableFuture<RoundReport> finishInterruptedFault() {
    counters = context.log().findRecovered(windowKey).orElse(counters);
    samples = new SampleCollector(context, run.getFirstInjectionMillis());
    injectionListener.accept(run.getFirstInjectionMillis());
    return endEffects(false, run::abandonSteps);
  }

  private CompletableFuture<RoundReport> endEffects(
      boolean completed, Supplier<CompletableFuture<Void>> lift) {
    stepsRunning = false;
    effectsLasting = true;
    harnessFaults.signalReferenceStep();
    // A later round takes over the harness faults that are not due yet.
    long dueMillis = round.last() ? Long.MAX_VALUE : context.clock().getMillis();
    return harnessFaults
        .awaitFailoverSteps(dueMillis)
        .thenCompose(this::awaitReaction)
        .thenCompose(
            unused ->
                confirmRecovery(
                    () ->
                        CompletableFuture.allOf(
                            lift.get(), harnessFaults.liftFailoverEffects(dueMillis))))
        .thenCompose(
            confirmed ->
                (completed ? Futures.createCompleted() : run.recoverUnrecordedSteps())
                    .thenCompose(unused -> finishStage(completed, confirmed)));
  }

  /** Returns whether {@code lift} and the recoveries after it succeeded. */
  private CompletableFuture<Boolean> confirmRecovery(Supplier<CompletableFuture<Void>> lift) {
    return context
        .machines()
        .repeatIfInterrupted(
            () ->
                liftWithRetries(
                        lift,
                        context.clock().getMillis() + HarnessFailureRules.AGENT_LEASE.toMillis())
                    .thenCompose(unused -> run.awaitRecoveries()))
        .handle((unused, failure) -> failure == null);
  }

  /**
   * Repeats {@code lift} after each timeout of an agent, which replies or is lost by {@code
   * deadlineMillis}.
   */
  private CompletableFuture<Void> liftWithRetries(
      Supplier<CompletableFuture<Void>> lift, long deadlineMillis) {
    return lift.get()
        .exceptionallyCompose(
            failure -> {
              if (!(Failures.unwrapFailure(failure) instanceof IOException error
                      && error.getCause() instanceof TimeoutException)
                  || context.clock().getMillis() >= deadlineMillis) {
                return CompletableFuture.failedFuture(failure);
              }
              liftRetried = true;
              return context
                  .timers()
                  .awaitDelay(LIFT_RETRY_DELAY)
                  .thenCompose(unused -> liftWithRetries(lift, deadlineMillis));
            });
  }

  private CompletableFuture<RoundReport> finishStage(boolean completed, boolean effectsEnded) {
    effectsLasting = false;
    context.workers().endSaturation();
    Long effectsEndMillis = effectsEnded ? Long.valueOf(context.clock().getMillis()) : null;
    CompletableFuture<Optional<HarnessObservation>> harness = observeHarness(completed);
    CompletableFuture<RoundSamples> collected = collectSamples();
    return run.collectObservations()
        .thenApply(
            steps ->
                new RoundObservation(
                    steps,
                    completed,
                    effectsEndMillis,
                    counters.start(),
                    counters.end(),
                    null,
                    null,
                    null))
        .thenApply(injections::addObservations)
        .thenCombine(collected, RoundObservation::withSamples)
        .thenCombine(
            harness, (observation, observed) -> observation.withHarness(observed.orElse(null)))
        .thenApply(observation -> new RoundReport(observation, false, List.of(), List.of()));
  }

  private CompletableFuture<Optional<HarnessObservation>> observeHarness(boolean completed) {
    LoadObservation start = counters.start();
    if (!completed || start == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return context
        .workers()
        .observeLoad()
        .thenApply(
            end ->
                Optional.of(
                    new HarnessObservation(
                        end.scheduled() - start.scheduled(),
                        end.countOffered() - start.countOffered(),
                        run.getDelays(),
                        context.workers().getHistory().countLimitRefusals()
                            - earlierLimitRefusalCount)));
  }

  private CompletableFuture<RoundSamples> collectSamples() {
    return samples == null
        ? CompletableFuture.completedFuture(RoundSamples.NONE)
        : samples.finishCollection(
            new PlannedHolds(context.plan().settings()).computeHoldMillis(round.draw().steps()));
  }

  private void recordInjection(LoadObservation marked) {
    if (counters.end() == null) {
      counters = new WindowCounters(window.getStartCounters(marked.millis()), marked);
      context.timers().superviseTask(context.log().decideValue(windowKey, counters));
      injectionListener.accept(marked.millis());
      samples = new SampleCollector(context, marked.millis());
      earlierLimitRefusalCount = context.workers().getHistory().countLimitRefusals();
    }
    injections.recordMarker(marked);
  }

  private CompletableFuture<Boolean> awaitReaction(List<StepObservation> harnessSteps) {
    if (!run.hasOpenEffects() && harnessSteps.stream().allMatch(step -> step.endMillis() != null)) {
      return CompletableFuture.completedFuture(true);
    }
    context.progress().setActivity("waiting for the failover tool to react");
    return run.awaitReaction(
        harnessSteps.stream()
            .map(StepObservation::endMillis)
            .filter(Objects::nonNull)
            .reduce(0L, Math::max));
  }

  private CompletableFuture<Void> injectBetweenMarkers(
      FaultStep step, Supplier<CompletableFuture<Boolean>> injection) {
    context
        .progress()
        .setActivity("fault step " + step.name() + " (" + step.action().getLabel() + ")");
    return context
        .workers()
        .injectBetweenMarkers(
            Marker.qualifyStep(round.number(), step.name()),
            /* timed= */ counters.end() != null,
            marked -> {
              if (step.describeAction().injectsFault()) {
                recordInjection(marked);
              }
              if (step.name().equals(Marker.REFERENCE_STEP)) {
                harnessFaults.signalReferenceStep();
              }
              return injection.get();
            });
  }
}
