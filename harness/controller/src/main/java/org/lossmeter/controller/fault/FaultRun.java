package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.Trigger;
import org.lossmeter.settings.action.LinkActions;

/** Runs the steps of one fault in order, ends their effects, and collects their observations. */
public final class FaultRun {
  /** Covers the longest delay of a varied round, and is within the attempt's own deadline. */
  private static final int MAX_EXTRA_DEADLINE_COUNT = 4;

  /** Neither a stalled ledger nor a silent node may change the timing between steps by more. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofMillis(100);

  private final TrialContext context;
  private final String idPrefix;
  private final List<StepRun> steps = new ArrayList<>();
  private final int leadingStepCount;
  private final StepWrapper wrapper;
  private BiConsumer<FaultStep, CompletableFuture<?>> injectionListener =
      (step, confirmation) -> {};
  private final ReactionMonitor reaction;
  private final TriggerMonitor triggers;
  private final TargetBinding binding;
  private final StepDelays delays;
  private @Nullable StepRun lastInjection;
  private boolean lastWaitSawPromotion;

  /** Surrounds the injection of each step, for example with markers. */
  public interface StepWrapper {
    /** Calls {@code injection} once. Its result is whether the step was confirmed. */
    CompletableFuture<?> wrapInjection(
        FaultStep step, Supplier<CompletableFuture<Boolean>> injection);
  }

  /**
   * {@code primary} is the primary before the first step. {@code idPrefix} is unique in the
   * attempt.
   */
  public FaultRun(
      TrialContext context, String idPrefix, RoundDraw draw, String primary, StepWrapper wrapper) {
    this.context = context;
    this.idPrefix = idPrefix;
    this.wrapper = wrapper;
    this.delays = new StepDelays(context);
    this.reaction = new ReactionMonitor(context);
    this.triggers = new TriggerMonitor(context, primary);
    this.binding = new TargetBinding(context.plan().settings(), primary, draw.targetSeed());
    StepOperations.FaultState state =
        new StepOperations.FaultState(
            new ArrayList<>(),
            new ArrayList<>(),
            reaction,
            this::liftEffects,
            this::createSyncHold);
    for (FaultStep step : draw.steps()) {
      steps.add(new StepRun(context, idPrefix + steps.size() + "/", step, binding, state));
    }
    this.leadingStepCount = (int) steps.stream().takeWhile(step -> !step.injectsFault()).count();
  }

  private SyncHold createSyncHold(BoundStep cut) {
    List<BoundStep> activeSteps =
        steps.stream().filter(StepRun::isEffectActive).map(StepRun::getBoundStep).toList();
    return new SyncHold(context, cut, activeSteps, triggers.getCurrentPrimary());
  }

  /** Returns the planned length of the steps before the first injection. */
  public Duration computeLeadingDuration() {
    return steps.subList(0, leadingStepCount).stream()
        .map(StepRun::getStep)
        .filter(step -> step.action() == Action.WAIT)
        .map(
            step ->
                Objects.requireNonNullElse(
                    step.duration(), context.getFailoverSettings().deadline()))
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** Runs the steps before the first injection, which disturb no process. */
  public CompletableFuture<Void> runLeadingSteps() {
    return Futures.runInOrder(steps.subList(0, leadingStepCount), this::runStep);
  }

  /** Runs the other steps, and completes when every step's {@code duration} has passed. */
  public CompletableFuture<Void> runRemainingSteps() {
    return Futures.runInOrder(steps.subList(leadingStepCount, steps.size()), this::runStep)
        .thenCompose(unused -> Futures.awaitAll(steps.stream().map(StepRun::awaitExpiry)));
  }

  /** Completes once the ledger holds the intent to inject the first step. */
  public CompletableFuture<?> saveFirstIntent() {
    StepRun first = steps.get(leadingStepCount);
    bindRemainingSteps(first);
    return first.saveIntent();
  }

  /** The targets of a step are final once its intent is saved. */
  private void bindRemainingSteps(StepRun step) {
    if (step.hasBegun()) {
      return;
    }
    String primary = triggers.getCurrentPrimary();
    binding.setCurrentRoles(
        primary,
        context.monitor().listStatuses().stream()
            .filter(status -> !status.primary() && !status.node().equals(primary))
            .map(NodeStatus::node)
            .toList(),
        triggers.listFormerPrimary());
    steps.subList(steps.indexOf(step), steps.size()).forEach(StepRun::bindTargets);
  }

  public Map<String, HarnessObservation.Delay> getDelays() {
    return delays.getDelays();
  }

  public long getFirstInjectionMillis() {
    return steps.get(leadingStepCount).getStartMillis();
  }

  /** Returns false if no step can disturb a process. */
  public boolean hasInjection() {
    return leadingStepCount < steps.size();
  }

  /** Adopts the steps that an earlier controller began. */
  public void recoverSteps() {
    for (StepRun step : steps) {
      step.recoverState();
      if (step.wasInjected()) {
        reaction.recordInjection(step.getStep(), step.getStartMillis());
      }
    }
  }

  /**
   * A step after the first does not wait for a stalled ledger, so only the agents may know that an
   * earlier controller injected it. Call it after {@link #abandonSteps}.
   */
  public CompletableFuture<Void> recoverUnrecordedSteps() {
    return context
        .agents()
        .callAgents(
            context.agents().listRequiredAgents(),
            context.agents().listRequiredAgents(),
            AgentGroup.REPLY_TIMEOUT,
            agent -> agent.listSteps(idPrefix))
        .thenAccept(
            replies ->
                adoptUnrecorded(
                    Futures.streamSuccessful(replies.values()).flatMap(List::stream).toList()));
  }

  private void adoptUnrecorded(List<BoundStep> received) {
    long latestMillis = 0;
    for (StepRun step : steps) {
      long earliestMillis = latestMillis;
      if (!step.hasBegun() && step.injectsFault()) {
        received.stream()
            .filter(bound -> bound.id().startsWith(step.getBoundStep().id()))
            .findFirst()
            .ifPresent(bound -> step.adoptUnrecorded(bound, earliestMillis));
      }
      latestMillis = Math.max(latestMillis, step.getStartMillis());
    }
  }

  /** Returns whether a step may have reached its targets. */
  public boolean hasBegun() {
    return steps.stream().anyMatch(StepRun::wasInjected);
  }

  /**
   * Returns whether an effect awaits the failover tool's reaction. The effect of an external step
   * cannot be seen to end, so it awaits a promotion.
   */
  public boolean hasOpenEffects() {
    return steps.stream().anyMatch(StepRun::isEffectActive)
        || steps.stream()
            .filter(step -> step.wasInjected() && step.getStep().describeAction().external())
            .limit(1)
            .anyMatch(
                step ->
                    context
                        .monitor()
                        .getHistory()
                        .listPromotions(step.getStartMillis(), Long.MAX_VALUE)
                        .isEmpty());
  }

  /**
   * Waits until the failover tool has reacted to the last step, and to the end of every effect so
   * far, or {@code failover.deadline} has passed.
   */
  public CompletableFuture<Boolean> awaitReaction(long harnessEndMillis) {
    return reaction.awaitFinalReaction(
        steps.stream()
            .filter(StepRun::wasInjected)
            .mapToLong(StepRun::getLatestMillis)
            .reduce(harnessEndMillis, Math::max));
  }

  /**
   * Ends the effects that still last, and fails unless that is confirmed. A power cut that failed
   * between its parts has left its targets frozen, and no restart ends that.
   */
  public CompletableFuture<Void> liftEffects() {
    List<String> frozen =
        listTargets(
            step ->
                step.getStep().action() == Action.POWER_CUT
                    && step.wasInjected()
                    && step.isPending());
    CompletableFuture<Void> lifted = liftEffects(StepRun::isEffectActive);
    return frozen.isEmpty()
        ? lifted
        : CompletableFuture.allOf(
            lifted, new StepInjector(context).cancelPowerCuts(idPrefix, frozen));
  }

  /**
   * Ends the lasting effects of the {@code selected} steps after {@link #awaitReaction}, or at
   * {@code cancellation}. Fails unless that is confirmed.
   */
  CompletableFuture<Void> liftAfterReaction(
      Predicate<BoundStep> selected, CompletableFuture<?> cancellation) {
    Predicate<StepRun> open = step -> step.isEffectActive() && selected.test(step.getBoundStep());
    return steps.stream().noneMatch(open)
        ? Futures.createCompleted()
        : CompletableFuture.anyOf(awaitReaction(0), cancellation)
            .thenCompose(unused -> liftEffects(open));
  }

  /** A restart's effect ends with the node's recovery. Fails unless that is observed. */
  public CompletableFuture<Void> awaitRecoveries() {
    return Futures.awaitAll(
        steps.stream()
            .filter(step -> step.wasInjected() && step.getStep().action() == Action.RESTART)
            .flatMap(
                step ->
                    step.getBoundStep().targets().stream()
                        .filter(context.monitor().getHistory().listNodes()::contains)
                        .map(node -> new RecoveryMonitor(context, node, step.getLatestMillis())))
            .map(RecoveryMonitor::awaitRecovery));
  }

  /** A stopped or stalled node can resume its applier only after the other effects have ended. */
  private CompletableFuture<Void> liftEffects(Predicate<StepRun> selected) {
    Predicate<StepRun> applyStall = step -> step.getOperations().stallsAppliers();
    CompletableFuture<Void> others = liftEach(selected.and(applyStall.negate()));
    return Futures.runSequence(
        () -> others.exceptionally(failure -> null),
        () -> liftEach(selected.and(applyStall)),
        () -> others);
  }

  private CompletableFuture<Void> liftEach(Predicate<StepRun> selected) {
    return Futures.awaitAll(steps.stream().filter(selected).map(StepRun::liftEffect));
  }

  /**
   * Ends an interrupted fault. It lifts every effect, also of a step whose intent did not reach the
   * ledger, and restarts the dead targets of the steps that {@code restored} selects.
   */
  CompletableFuture<Void> revertSteps(Predicate<StepRun> restored) {
    StepInjector injector = new StepInjector(context);
    return CompletableFuture.allOf(
        liftEffects(StepRun::hasLastingEffect),
        injector.cancelPowerCuts(
            idPrefix, listTargets(step -> step.getStep().action() == Action.POWER_CUT)),
        injector.restoreProcesses(idPrefix + "restore/", listTargets(restored)));
  }

  private List<String> listTargets(Predicate<StepRun> selected) {
    return steps.stream()
        .filter(selected)
        .flatMap(step -> step.getBoundStep().targets().stream())
        .distinct()
        .toList();
  }

  /**
   * Ends an interrupted fault, and restarts only the processes that its remaining steps would have
   * restarted.
   */
  public CompletableFuture<Void> abandonSteps() {
    return revertSteps(step -> step.isPending() && step.getStep().action() == Action.RESTART);
  }

  public CompletableFuture<List<StepObservation>> collectObservations() {
    return Futures.awaitAll(
            steps.stream().map(step -> step.getOperations().observeExternalEffects()))
        .thenApply(
            unused ->
                steps.stream().filter(StepRun::hasBegun).map(StepRun::collectObservation).toList())
        .thenCompose(Futures::collectResults);
  }

  /** Updates the effects that {@link #listStepsSoFar} returns, and never fails. */
  public CompletableFuture<Void> fetchEffects() {
    return Futures.awaitAll(steps.stream().filter(StepRun::wasInjected).map(StepRun::fetchEffects));
  }

  /** Like {@link #collectObservations}, while steps may still run. */
  public List<StepObservation> listStepsSoFar() {
    return steps.stream().filter(StepRun::hasBegun).map(StepRun::describeProgress).toList();
  }

  private CompletableFuture<Void> runStep(StepRun step) {
    if (step.getStep().unless() != null && lastWaitSawPromotion) {
      step.skipStep();
      return Futures.createCompleted();
    }
    return Futures.runSequence(
        () -> awaitTrigger(step, TriggerMonitor.hasRoleTrigger(step.getStep())),
        () -> prepareStep(step),
        () -> wrapper.wrapInjection(step.getStep(), () -> injectStep(step)));
  }

  /** A step whose trigger does not fire still runs, because later steps may depend on it. */
  private CompletableFuture<Void> awaitTrigger(StepRun step, boolean due) {
    return due
        ? delays
            .excludeWait(
                triggers.awaitTrigger(step.getStep(), computeTriggerTimeout(step.getStep())))
            .thenAccept(fired -> step.setTriggerFired(fired || isTriggerOptional(step.getStep())))
        : Futures.createCompleted();
  }

  /** The fault's own delay on the failover manager's links prolongs a required election. */
  private Duration computeTriggerTimeout(FaultStep step) {
    Duration deadline = context.getFailoverSettings().deadline();
    if (step.trigger() != Trigger.PROMOTION || isTriggerOptional(step)) {
      return deadline;
    }
    ProcessGraph topology = context.plan().settings().createProcessGraph();
    Duration latency =
        steps.stream()
            .filter(StepRun::isEffectActive)
            .filter(
                run ->
                    run.getBoundStep().targets().stream()
                        .anyMatch(target -> topology.hasKind(target, ProcessKind.MONITOR)))
            .flatMap(run -> run.getStep().findParameters(LinkActions.Delay.class).stream())
            .map(LinkActions.Delay::delay)
            .reduce(Duration.ZERO, Duration::plus);
    return deadline.plus(
        Collections.min(
            List.of(
                FailoverSettings.estimateLinkTime(latency),
                deadline.multipliedBy(MAX_EXTRA_DEADLINE_COUNT))));
  }

  /** A fault that accepts a recovery ends its effects at the deadline if no promotion comes. */
  private boolean isTriggerOptional(FaultStep step) {
    return step.trigger() == Trigger.PROMOTION
        && !step.describeAction().injectsFault()
        && !context.plan().settings().fault().requiresFailover();
  }

  private CompletableFuture<Void> prepareStep(StepRun step) {
    bindRemainingSteps(step);
    return step.injectsFault()
        ? Futures.runSequence(
            () -> delays.excludeWait(observeLastInjection()), () -> saveIntentAndRoles(step))
        : Futures.createCompleted();
  }

  /**
   * Brings the role history up to date, so that no earlier change is attributed to {@code step}.
   */
  private CompletableFuture<Void> saveIntentAndRoles(StepRun step) {
    CompletableFuture<?> intent = step.hasBegun() ? Futures.createCompleted() : step.saveIntent();
    CompletableFuture<Void> prepared =
        CompletableFuture.allOf(intent, context.monitor().probeReachableNodes());
    return context
        .timers()
        .awaitReply(prepared, PREPARATION_TIMEOUT)
        .exceptionally(failure -> null);
  }

  /** No agent reports the effect of these steps, so it must be seen before the next one begins. */
  private CompletableFuture<?> observeLastInjection() {
    if (lastInjection == null) {
      return Futures.createCompleted();
    }
    ActionProperties properties = lastInjection.getStep().describeAction();
    if (properties.external()) {
      return CompletableFuture.allOf(
          context.monitor().probeAllNodes(),
          lastInjection.getOperations().observeExternalEffects());
    }
    return properties.evidence() == ActionProperties.Evidence.PROMOTIONS
            && !lastInjection.isPending()
        ? reaction.awaitSwitchover()
        : Futures.createCompleted();
  }

  /** Acks recur within milliseconds, so only the injection itself follows that trigger. */
  private CompletableFuture<Boolean> injectStep(StepRun step) {
    return awaitTrigger(step, step.getStep().trigger() == Trigger.ACK)
        .thenCompose(unused -> confirmOwnership(step))
        .thenCompose(
            unused -> {
              CompletableFuture<Boolean> confirmation = step.injectStep();
              injectionListener.accept(step.getStep(), confirmation);
              delays.recordStart(step, confirmation);
              return confirmation;
            })
        .whenComplete((confirmed, failure) -> recordStep(step));
  }

  /**
   * A controller that was paused may have been replaced, and some steps pass no agent that could
   * refuse them. The ledger refuses the decisions of such a controller.
   */
  private CompletableFuture<?> confirmOwnership(StepRun step) {
    return step.injectsFault() && context.monitor().hasGapSince(step.getStartMillis() + 1)
        ? step.renewIntent()
        : Futures.createCompleted();
  }

  /** {@code listener} gets each step, and its confirmation, once its trigger has fired. */
  public void setInjectionListener(BiConsumer<FaultStep, CompletableFuture<?>> listener) {
    injectionListener = listener;
  }

  private void recordStep(StepRun run) {
    delays.recordEnd(run);
    FaultStep step = run.getStep();
    if (step.awaitsCondition()) {
      lastWaitSawPromotion = run.getOperations().hasSeenPromotion();
    }
    if (!run.isPending() && step.parameters().endsPause()) {
      steps.stream()
          .filter(earlier -> earlier.getStep().pausesTargets())
          .forEach(earlier -> earlier.recordEffectEnd(run.getBoundStep().targets()));
    }
    if (run.injectsFault()) {
      lastInjection = run;
      triggers.recordInjection(run.getBoundStep(), run.getStartMillis());
      reaction.recordInjection(step, run.getStartMillis());
      if (run.isEffectActive()) {
        reaction.probeNodes();
      }
    }
  }
}
