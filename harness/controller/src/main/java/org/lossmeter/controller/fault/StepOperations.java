package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Failures;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.load.BurstRun;
import org.lossmeter.recording.observation.CutSkew;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.action.ProcessActions;
import org.lossmeter.settings.action.StepDriver;

/** Carries out what the action of one bound step asks for, and observes the effects. */
final class StepOperations implements StepDriver {
  private final TrialContext context;
  private final StepInjector injector;
  private final FaultState fault;
  private final BoundStep bound;
  private final List<ApplyStall> applyStalls;
  private @Nullable ExternalStep unobservedExternalStep;

  /** The effects that no agent reports. */
  private List<StepEffect> observedEffects = List.of();

  private CompletableFuture<Void> burst = Futures.createCompleted();
  private String remark = "";
  private @Nullable CutSkew cutSkew;
  private boolean agentFailed;
  private boolean lifted;

  /** The last part, if no {@link #applyOnAgents} followed it. Its effects are then the step's. */
  private @Nullable BoundStep finalPart;

  private boolean partFailed;
  private boolean promotionSeen;

  /** What the steps of one fault share. {@code heal} ends all their effects. */
  record FaultState(
      List<ApplyStall> activeStalls,
      List<String> promotionTargets,
      ReactionMonitor reaction,
      Supplier<CompletableFuture<Void>> heal,
      Function<BoundStep, SyncHold> syncHoldFactory) {}

  StepOperations(TrialContext context, FaultState fault, BoundStep bound) {
    this.context = context;
    this.injector = new StepInjector(context);
    this.fault = fault;
    this.bound = bound;
    // A replacement controller must end these stalls without having begun them.
    this.applyStalls =
        bound.step().describeAction().evidence() == ActionProperties.Evidence.BACKLOG
            ? bound.targets().stream()
                .map(node -> new ApplyStall(context, node, fault.activeStalls()))
                .toList()
            : List.of();
  }

  BoundStep getBoundStep() {
    return bound;
  }

  @Nullable CutSkew getCutSkew() {
    return cutSkew;
  }

  String getRemark() {
    return remark;
  }

  /** Returns whether an agent returned an error that neither a timeout nor a server can explain. */
  boolean hasAgentFailed() {
    return agentFailed;
  }

  StepObservation.Failure classifyFailure(Throwable failure) {
    Throwable cause = Failures.unwrapFailure(failure);
    if (!(cause instanceof TimeoutException || cause.getCause() instanceof TimeoutException)) {
      return StepObservation.Failure.ERROR;
    }
    return injector.hasAgentStalled()
        ? StepObservation.Failure.AGENT_STALLED
        : StepObservation.Failure.TIMED_OUT;
  }

  boolean hasSeenPromotion() {
    return promotionSeen;
  }

  boolean stallsAppliers() {
    return !applyStalls.isEmpty();
  }

  /** The workers end a burst by themselves, also without a controller. */
  CompletableFuture<Void> awaitBurst() {
    return burst;
  }

  CompletableFuture<Void> revertEffect() {
    lifted = true;
    if (getStep().isHooked()) {
      return new ClusterHooks(context).revertStep(bound);
    }
    return stallsAppliers()
        ? Futures.awaitAll(applyStalls.stream().map(ApplyStall::endStall))
        : injector.revertStep(bound);
  }

  /** Compares the targets of an external step with their state before it, on the first call. */
  CompletableFuture<Void> observeExternalEffects() {
    ExternalStep external = unobservedExternalStep;
    unobservedExternalStep = null;
    return external == null
        ? Futures.createCompleted()
        : external.listEffects().thenAccept(effects -> observedEffects = effects);
  }

  CompletableFuture<List<StepEffect>> listEffects() {
    if (stallsAppliers()) {
      return CompletableFuture.completedFuture(
          applyStalls.stream().map(ApplyStall::getEffect).toList());
    }
    return getStep().describeAction().external()
            || !getStep().parameters().hasTargets()
            || partFailed
        ? CompletableFuture.completedFuture(observedEffects)
        : injector.listEffects(Objects.requireNonNullElse(finalPart, bound));
  }

  @Override
  public FaultStep getStep() {
    return bound.step();
  }

  @Override
  public void setRemark(String newRemark) {
    remark = newRemark;
  }

  @Override
  public CompletableFuture<Void> applyOnAgents() {
    finalPart = null;
    BoundStep request =
        bound.stopsControllerUntilPromotion()
            ? bound.withDurationStart(context.monitor().describeNextPromotion())
            : bound;
    return recordAgentFailure(
        injector.sendStep(
            getStep().action() == Action.PROMOTE
                ? request.withHighestTerm(reserveTerms())
                : request));
  }

  private CompletableFuture<Void> recordAgentFailure(CompletableFuture<Void> confirmation) {
    return confirmation.whenComplete(
        (unused, failure) ->
            agentFailed =
                failure != null
                    && !getStep().parameters().mayBlock()
                    && !(Failures.unwrapFailure(failure) instanceof TimeoutException));
  }

  /** A target of an earlier step may have died before a poll showed its term. */
  private long reserveTerms() {
    int earlierCount = fault.promotionTargets().size();
    fault.promotionTargets().addAll(bound.targets());
    return new PromotionTerms(context.monitor().listObservations())
            .findHighestTerm(context.clock().getMillis())
        + earlierCount;
  }

  @Override
  public CompletableFuture<Void> applyPart(FaultStep part) {
    return sendPart(bindPart(part));
  }

  private BoundStep bindPart(FaultStep part) {
    return new BoundStep(
        bound.id() + "part", part, selectTargets(role -> role != Role.CONTROLLER), List.of());
  }

  private CompletableFuture<Void> sendPart(BoundStep part) {
    if (lifted) {
      return CompletableFuture.failedFuture(new CancellationException("the step was lifted"));
    }
    finalPart = part;
    return recordAgentFailure(injector.sendStep(part))
        .whenComplete((unused, failure) -> partFailed |= failure != null);
  }

  @Override
  public CompletableFuture<Void> removePower() {
    BoundStep part = bindPart(FaultStep.of(new ProcessActions.SendSignal(Signal.STOP, true)));
    if (context.agents().getHosts(part.targets()).size() <= 1) {
      return sendPart(part.withPowerRemoval(Map.of()));
    }
    SyncHold hold = fault.syncHoldFactory().apply(bound);
    return recordAgentFailure(hold.holdSyncs())
        .thenCompose(unused -> new SynchronizedCut(context, part).removePower(this::sendPart))
        .thenAccept(skew -> cutSkew = skew)
        .thenCompose(unused -> recordAgentFailure(hold.releaseSyncs()));
  }

  @Override
  public CompletableFuture<Void> silenceLinks(boolean autoRestart) {
    return recordAgentFailure(
        injector.silenceLinks(selectTargets(role -> role == Role.DATABASE || !autoRestart)));
  }

  @Override
  public CompletableFuture<Void> restoreLinks() {
    return injector.restoreLinks(bound.targets());
  }

  @Override
  public CompletableFuture<Void> discardHeldBytes() {
    return injector.discardHeldBytes(bound.targets(), /* onOwnAgent= */ true);
  }

  @Override
  public CompletableFuture<Void> discardRemoteBytes() {
    return injector.discardHeldBytes(bound.targets(), /* onOwnAgent= */ false);
  }

  @Override
  public CompletableFuture<Void> stallAppliers() {
    return Futures.awaitAll(applyStalls.stream().map(ApplyStall::startStall));
  }

  @Override
  public CompletableFuture<Void> startBurst(int factor) {
    burst =
        new BurstRun(context)
            .runBurst(factor, Objects.requireNonNull(getStep().duration()))
            .thenAccept(
                count ->
                    observedEffects =
                        List.of(StepEffect.ofProcess(StepEffect.CLIENTS, Math.max(0, count))));
    return Futures.createCompleted();
  }

  @Override
  public CompletableFuture<Void> requestSwitchover() {
    Duration timeout = context.getFailoverSettings().deadline();
    return context.timers().awaitReply(context.cluster().requestSwitchover(timeout), timeout);
  }

  @Override
  public CompletableFuture<Void> runExternalStep(@Nullable String hook) {
    ExternalStep external = new ExternalStep(context, bound);
    unobservedExternalStep = external;
    return external.runStep(hook);
  }

  @Override
  public CompletableFuture<Void> runActionHook() {
    if (getStep().describeAction().evidence() != ActionProperties.Evidence.LAG) {
      return new ClusterHooks(context).applyStep(bound);
    }
    HookedLag lag = new HookedLag(context, bound);
    return lag.runStep().thenRun(() -> observedEffects = lag.listEffects());
  }

  @Override
  public CompletableFuture<Void> awaitDelay(Duration delay) {
    return context.timers().awaitDelay(delay);
  }

  @Override
  public CompletableFuture<Void> awaitPromotion() {
    Duration timeout =
        Objects.requireNonNullElse(getStep().duration(), context.getFailoverSettings().deadline());
    // A promotion that does not come is no miss of the step: the verdict names it as no_failover.
    setRemark("no promotion within " + Durations.format(timeout));
    return fault
        .reaction()
        .awaitPromotion(timeout)
        .thenAccept(
            promotion ->
                promotion.ifPresent(
                    primary -> {
                      promotionSeen = true;
                      setRemark(primary.node() + " was promoted");
                    }));
  }

  @Override
  public CompletableFuture<Void> liftEffects() {
    return fault.heal().get();
  }

  private List<String> selectTargets(Predicate<Role> condition) {
    return bound.targets().stream()
        .filter(target -> condition.test(context.plan().getProcess(target).role()))
        .toList();
  }
}
