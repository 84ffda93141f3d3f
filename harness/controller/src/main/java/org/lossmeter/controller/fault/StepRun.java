package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.ExpectedEffect;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.TargetBinding;

/** One step of a fault: its injection, the life of its effect, and what was observed of it. */
final class StepRun {
  private final TrialContext context;
  private final StepInjector injector;
  private final TargetBinding binding;
  private final FaultStep step;
  private final List<ApplyStall> activeStalls;
  private List<ApplyStall> applyStalls = List.of();

  /** The targets on which the step's effect may still last. */
  private final Set<String> affectedTargets = new TreeSet<>();

  private Map<String, ExternalStep.ProcessState> processesBefore = Map.of();
  private Map<String, Long> lagBefore = Map.of();
  private BoundStep bound;
  private boolean triggerFired = true;

  /** The effects that no agent reports. */
  private List<StepEffect> observedEffects = List.of();

  /** Null until the step begins. */
  private StepObservation.@Nullable Status status;

  private String detail = "the controller was replaced during the step";
  private long startMillis;
  private @Nullable Long endMillis;
  private CompletableFuture<Void> expiry = Futures.createCompleted();

  StepRun(
      TrialContext context,
      String id,
      FaultStep step,
      TargetBinding binding,
      List<ApplyStall> activeStalls) {
    this.context = context;
    this.injector = new StepInjector(context);
    this.binding = binding;
    this.step = step;
    this.activeStalls = activeStalls;
    this.bound = new BoundStep(id, step, List.of(), List.of());
    bindTargets();
  }

  /** Resolves the selectors under the current roles. The step must not have begun. */
  void bindTargets() {
    setTargets(binding.resolveTargets(step), binding.resolvePeers(step));
  }

  private void setTargets(List<String> targets, List<String> peers) {
    bound = new BoundStep(bound.id(), step, targets, peers);
    binding.recordTargets(step, targets);
    applyStalls =
        step.action() == Action.APPLY_STALL
            ? bound.targets().stream()
                .map(node -> new ApplyStall(context, node, activeStalls))
                .toList()
            : List.of();
  }

  BoundStep getBoundStep() {
    return bound;
  }

  FaultStep getStep() {
    return step;
  }

  long getStartMillis() {
    return startMillis;
  }

  /** Returns the end of the step's effect or, while that lasts, the step's start. */
  long getLatestMillis() {
    return Objects.requireNonNullElse(endMillis, startMillis);
  }

  boolean injectsFault() {
    return step.describeAction().injectsFault();
  }

  boolean hasBegun() {
    return status != null;
  }

  /** Returns whether the step may have reached its targets. */
  boolean wasInjected() {
    return injectsFault() && hasBegun() && status != StepObservation.Status.SKIPPED;
  }

  /** Returns whether the step is still to be applied, or its result is unknown. */
  boolean isPending() {
    return status == null || status == StepObservation.Status.UNCONFIRMED;
  }

  boolean isEffectActive() {
    return !affectedTargets.isEmpty();
  }

  /** Completes once the step's {@code duration}, if any, has passed or its effect has ended. */
  CompletableFuture<Void> awaitExpiry() {
    return expiry;
  }

  /** Tells a successor that the step may have been injected. */
  CompletableFuture<?> saveIntent() {
    status = StepObservation.Status.UNCONFIRMED;
    startMillis = context.clock().getMillis();
    return saveState("start");
  }

  /** Adopts what an earlier controller saved of the step. */
  void recoverState() {
    bindTargets();
    context
        .log()
        .findRecovered(createKey("end"))
        .or(() -> context.log().findRecovered(createKey("start")))
        .ifPresent(
            saved -> {
              setTargets(saved.targets(), saved.peers());
              status = saved.status();
              detail = saved.detail();
              startMillis = saved.startMillis();
              endMillis = saved.endMillis();
              if (wasInjected() && hasLastingEffect()) {
                affectedTargets.addAll(bound.targets());
              }
            });
  }

  void setTriggerFired(boolean fired) {
    triggerFired = fired;
  }

  void markStart() {
    startMillis = context.clock().getMillis();
    context.progress().recordStep(bound);
  }

  void skipStep() {
    startMillis = context.clock().getMillis();
    recordResult(StepObservation.Status.SKIPPED, "");
  }

  void recordResult(StepObservation.Status result, String resultDetail) {
    status = triggerFired ? result : StepObservation.Status.UNCONFIRMED;
    detail = triggerFired ? resultDetail : "its trigger did not fire within failover.deadline";
    Duration duration = step.duration();
    if (!isEffectActive()) {
      endMillis = context.clock().getMillis();
    } else if (duration != null) {
      expiry = new CompletableFuture<>();
      // If the end is not confirmed, the effect stays active until the fault is lifted.
      context
          .timers()
          .awaitDelay(duration)
          .thenCompose(unused -> isEffectActive() ? liftEffect() : Futures.createCompleted())
          .whenComplete((unused, failure) -> expiry.complete(null));
    }
    saveState("end");
  }

  /** Applies a step that has targets. */
  CompletableFuture<Void> applyStep() {
    if (hasLastingEffect()) {
      affectedTargets.addAll(bound.targets());
    }
    return switch (step.action()) {
      case APPLY_STALL -> Futures.awaitAll(applyStalls.stream().map(ApplyStall::startStall));
      case EXTERNAL ->
          ExternalStep.observeProcesses(context, bound)
              .thenAccept(states -> processesBefore = states)
              .thenCompose(
                  unused ->
                      step.expect() == ExpectedEffect.LAG
                          ? new LagProbe(context)
                              .measureBaseline()
                              .thenAccept(lags -> lagBefore = lags)
                          : Futures.createCompleted())
              .thenCompose(unused -> ExternalStep.runStep(context, bound));
      case LOAD_BURST -> startBurst();
      default -> injector.applyStep(bound);
    };
  }

  /** The workers end a burst by themselves, also without a controller. */
  private CompletableFuture<Void> startBurst() {
    expiry =
        context
            .workers()
            .runBurst(
                Objects.requireNonNull(step.factor()), Objects.requireNonNull(step.duration()))
            .thenAccept(
                writeCount -> {
                  observedEffects =
                      List.of(StepEffect.ofProcess(StepEffect.CLIENTS, Math.max(0, writeCount)));
                  endMillis = context.clock().getMillis();
                });
    return Futures.createCompleted();
  }

  /**
   * Compares the targets of an external step with their state before it. Only the first call has an
   * effect.
   */
  CompletableFuture<Void> observeExternalEffects() {
    if (step.expect() == ExpectedEffect.LAG) {
      Map<String, Long> baseline = lagBefore;
      lagBefore = Map.of();
      return baseline.isEmpty()
          ? Futures.createCompleted()
          : new LagProbe(context)
              .listIncreases(baseline, bound.targets())
              .thenAccept(effects -> observedEffects = effects);
    }
    Map<String, ExternalStep.ProcessState> before = processesBefore;
    processesBefore = Map.of();
    return before.isEmpty()
        ? Futures.createCompleted()
        : ExternalStep.observeProcesses(context, bound)
            .thenAccept(
                after ->
                    observedEffects =
                        after.entrySet().stream()
                            .filter(state -> before.containsKey(state.getKey()))
                            .map(
                                state ->
                                    StepEffect.ofProcess(
                                        state.getKey(),
                                        state.getValue().equals(before.get(state.getKey()))
                                            ? 0
                                            : 1))
                            .toList());
  }

  /** Ends the step's effect, and fails unless that is confirmed. */
  CompletableFuture<Void> liftEffect() {
    CompletableFuture<Void> lifted =
        step.action() == Action.APPLY_STALL
            ? Futures.awaitAll(applyStalls.stream().map(ApplyStall::endStall))
            : injector.revertStep(bound);
    return lifted.thenRun(() -> recordEffectEnd(bound.targets()));
  }

  void recordEffectEnd(List<String> targets) {
    if (affectedTargets.removeAll(targets) && affectedTargets.isEmpty()) {
      endMillis = context.clock().getMillis();
      expiry.complete(null);
    }
  }

  boolean hasLastingEffect() {
    return switch (step.action()) {
      case LINK_STALL,
          LINK_DELAY,
          LINK_LIMIT,
          LINK_RESET,
          DISK_STALL,
          DISK_DELAY,
          DISK_FULL,
          APPLY_STALL,
          CHANGE_SETTING ->
          true;
      case SIGNAL -> step.signal() == Signal.STOP;
      case POWER_CUT,
          RESTART,
          SNAPSHOT,
          WIPE,
          PROMOTE,
          REPOINT,
          PURGE_RELAY_LOG,
          LOAD_BURST,
          SWITCHOVER,
          WAIT,
          HEAL,
          EXTERNAL ->
          false;
    };
  }

  /** Call it after the effect has ended, because some effects are measured at their end. */
  CompletableFuture<StepObservation> collectObservation() {
    CompletableFuture<List<StepEffect>> effects =
        switch (step.action()) {
          case WAIT, HEAL, LOAD_BURST, SWITCHOVER, EXTERNAL ->
              CompletableFuture.completedFuture(observedEffects);
          case APPLY_STALL ->
              CompletableFuture.completedFuture(
                  applyStalls.stream().map(ApplyStall::getEffect).toList());
          default -> injector.listEffects(bound);
        };
    return effects.thenApply(this::createObservation);
  }

  private CompletableFuture<?> saveState(String suffix) {
    CompletableFuture<?> decision =
        context.log().decideValue(createKey(suffix), createObservation(List.of()));
    context.timers().superviseTask(decision);
    return decision;
  }

  private LogKey<StepObservation> createKey(String suffix) {
    return new LogKey<>(bound.id() + suffix, StepObservation.class);
  }

  private StepObservation createObservation(List<StepEffect> effects) {
    return new StepObservation(
        step.name(),
        step.action().getLabel(),
        bound.targets(),
        bound.peers(),
        startMillis,
        endMillis,
        Objects.requireNonNull(status),
        detail,
        effects,
        step.describeAction());
  }
}
