package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.observation.CutSkew;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TargetBinding;

/** One step of a fault: its injection, the life of its effect, and what was observed of it. */
final class StepRun {
  private final TrialContext context;

  private final TargetBinding binding;
  private final FaultStep step;
  private final StepOperations.FaultState fault;

  /** The targets on which the step's effect may still last. */
  private final Set<String> affectedTargets = new TreeSet<>();

  private StepOperations operations;
  private boolean triggerFired = true;

  /** Null until the step begins. */
  private StepObservation.@Nullable Status status;

  private String detail = "the controller was replaced during the step";
  private StepObservation.@Nullable Failure failureKind;
  private @Nullable CutSkew cutSkew;
  private long startMillis;
  private @Nullable Long endMillis;
  private List<StepEffect> knownEffects = List.of();
  private CompletableFuture<Void> expiry = Futures.createCompleted();

  StepRun(
      TrialContext context,
      String id,
      FaultStep step,
      TargetBinding binding,
      StepOperations.FaultState fault) {
    this.context = context;

    this.binding = binding;
    this.step = step;
    this.fault = fault;
    this.operations =
        new StepOperations(context, fault, new BoundStep(id, step, List.of(), List.of()));
    bindTargets();
  }

  /** Resolves the selectors under the current roles. The step must not have begun. */
  void bindTargets() {
    setTargets(binding.resolveTargets(step), binding.resolvePeers(step));
  }

  private void setTargets(List<String> targets, List<String> peers) {
    operations =
        new StepOperations(
            context, fault, new BoundStep(getBoundStep().id(), step, targets, peers));
    binding.recordTargets(step, targets);
  }

  StepOperations getOperations() {
    return operations;
  }

  BoundStep getBoundStep() {
    return operations.getBoundStep();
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
    return status != StepObservation.Status.APPLIED && status != StepObservation.Status.SKIPPED;
  }

  boolean isEffectActive() {
    return !affectedTargets.isEmpty();
  }

  /** Completes once the step's {@code duration}, if any, has passed or its effect has ended. */
  CompletableFuture<Void> awaitExpiry() {
    return expiry;
  }

  /** Tells a replacement controller that the step may have been injected. */
  CompletableFuture<?> saveIntent() {
    status = StepObservation.Status.UNCONFIRMED;
    startMillis = context.clock().getMillis();
    return saveState("start");
  }

  /** Fails if a replacement controller has taken over since {@link #saveIntent}. */
  CompletableFuture<?> renewIntent() {
    return saveState("renewal");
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
              cutSkew = saved.cutSkew();
              failureKind =
                  isPending() && saved.failure() == null
                      ? StepObservation.Failure.CONTROLLER_REPLACED
                      : saved.failure();
              startMillis = saved.startMillis();
              endMillis = saved.endMillis();
              if (wasInjected() && hasLastingEffect()) {
                affectedTargets.addAll(getBoundStep().targets());
              }
            });
  }

  /**
   * Adopts the step as an agent {@code received} it from an earlier controller, whose intent did
   * not reach the ledger. It began at {@code earliestMillis} or later, and its effect has been
   * lifted.
   */
  void adoptUnrecorded(BoundStep received, long earliestMillis) {
    setTargets(received.targets(), received.peers());
    status = StepObservation.Status.UNCONFIRMED;
    failureKind = StepObservation.Failure.CONTROLLER_REPLACED;
    startMillis = earliestMillis;
    endMillis = context.clock().getMillis();
  }

  void setTriggerFired(boolean fired) {
    triggerFired = fired;
  }

  /** Injects the step and records the result. Returns whether it was confirmed. */
  CompletableFuture<Boolean> injectStep() {
    startMillis = context.clock().getMillis();
    context.progress().recordStep(getBoundStep());
    if (hasLastingEffect()) {
      affectedTargets.addAll(getBoundStep().targets());
    }
    return step.parameters()
        .injectFault(operations)
        .handle((unused, failure) -> recordOutcome(failure));
  }

  private boolean recordOutcome(@Nullable Throwable failure) {
    cutSkew = operations.getCutSkew();
    if (failure == null) {
      recordResult(StepObservation.Status.APPLIED, operations.getRemark());
    } else {
      failureKind = operations.classifyFailure(failure);
      recordResult(
          operations.hasAgentFailed()
              ? StepObservation.Status.FAILED
              : StepObservation.Status.UNCONFIRMED,
          Failures.describeFailure(failure));
    }
    return failure == null;
  }

  void skipStep() {
    startMillis = context.clock().getMillis();
    recordResult(StepObservation.Status.SKIPPED, "");
  }

  private void recordResult(StepObservation.Status result, String resultDetail) {
    status = triggerFired ? result : StepObservation.Status.UNCONFIRMED;
    detail = triggerFired ? resultDetail : "its trigger did not fire within failover.deadline";
    failureKind = triggerFired ? failureKind : StepObservation.Failure.TRIGGER_MISSED;
    Duration duration = step.duration();
    if (!isEffectActive()) {
      endMillis = context.clock().getMillis();
      expiry = operations.awaitBurst().thenRun(() -> endMillis = context.clock().getMillis());
    } else if (duration != null) {
      expiry = new CompletableFuture<>();
      // If the end is not confirmed, the effect stays active until the fault is lifted.
      awaitDurationStart()
          .thenCompose(unused -> context.timers().awaitDelay(duration))
          .thenCompose(unused -> isEffectActive() ? liftEffect() : Futures.createCompleted())
          .whenComplete((unused, failure) -> expiry.complete(null));
    }
    saveState("end");
  }

  /** Without a promotion, the duration counts from {@code failover.deadline}. */
  private CompletableFuture<?> awaitDurationStart() {
    return step.durationFrom() == null
        ? Futures.createCompleted()
        : context
            .monitor()
            .waitUntil(
                context.getFailoverSettings().deadline(),
                () -> context.monitor().findElectedPrimary(startMillis).isPresent());
  }

  /** Ends the step's effect, and fails unless that is confirmed. */
  CompletableFuture<Void> liftEffect() {
    return operations.revertEffect().thenRun(() -> recordEffectEnd(getBoundStep().targets()));
  }

  void recordEffectEnd(List<String> targets) {
    if (affectedTargets.removeAll(targets) && affectedTargets.isEmpty()) {
      endMillis = context.clock().getMillis();
      expiry.complete(null);
    }
  }

  boolean hasLastingEffect() {
    return step.parameters().hasLastingEffect();
  }

  /** Call it after the effect has ended, because some effects are measured at their end. */
  CompletableFuture<StepObservation> collectObservation() {
    return operations.listEffects().thenApply(this::createObservation);
  }

  /** Fetches the effects so far for {@link #describeProgress}. A failure keeps the known ones. */
  CompletableFuture<?> fetchEffects() {
    return operations
        .listEffects()
        .thenAccept(effects -> knownEffects = effects)
        .exceptionally(failure -> null);
  }

  StepObservation describeProgress() {
    return createObservation(knownEffects);
  }

  private CompletableFuture<?> saveState(String suffix) {
    CompletableFuture<?> decision =
        context.log().decideValue(createKey(suffix), createObservation(List.of()));
    context.timers().superviseTask(decision);
    return decision;
  }

  private LogKey<StepObservation> createKey(String suffix) {
    return new LogKey<>(getBoundStep().id() + suffix, StepObservation.class);
  }

  private StepObservation createObservation(List<StepEffect> effects) {
    return new StepObservation(
        step.name(),
        step.action().getLabel(),
        getBoundStep().targets(),
        getBoundStep().peers(),
        startMillis,
        endMillis,
        Objects.requireNonNull(status),
        detail,
        effects,
        step.describeAction(),
        failureKind,
        cutSkew);
  }
}
