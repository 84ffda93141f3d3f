package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.HarnessFault;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TargetBinding;

/** Runs the faults that are aimed at the harness, concurrently and at most once per attempt. */
public final class HarnessFaults {
  private static final Duration REVERT_INTERVAL = Duration.ofSeconds(2);

  private final TrialContext context;
  private final List<ScheduledFault> faults = new ArrayList<>();
  private final CompletableFuture<Void> referenceStep = new CompletableFuture<>();
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private List<StepObservation> adoptedSteps = List.of();

  record Report(List<StepObservation> steps) {}

  /**
   * {@code affectsFailover} is true if the fault can delay a promotion, or hide one from the
   * controller.
   */
  private record ScheduledFault(
      String idPrefix,
      long dueMillis,
      boolean affectsFailover,
      FaultRun run,
      CompletableFuture<Report> report) {
    List<StepObservation> listStepsSoFar() {
      return Futures.streamSuccessful(List.of(report))
          .map(Report::steps)
          .findAny()
          .orElseGet(run::listStepsSoFar);
    }
  }

  public HarnessFaults(TrialContext context) {
    this.context = context;
  }

  /**
   * Schedules the faults that no earlier controller started, and reverts those that one left
   * unfinished.
   *
   * @param originMillis the time from which the faults' offsets count
   * @param databaseFaultBegan whether an earlier controller began the database fault, and so may
   *     have started the faults timed with it
   */
  public void scheduleFaults(String primary, long originMillis, boolean databaseFaultBegan) {
    for (HarnessFault fault : context.plan().settings().harnessFaults()) {
      String idPrefix = formatIdPrefix(faults.size());
      FaultRun run =
          new FaultRun(
              context,
              idPrefix,
              RoundDraw.ofSteps(context.plan().settings(), fault.steps()),
              primary,
              (step, injection) -> injection.get());
      LogKey<Boolean> startKey = new LogKey<>(idPrefix + "start", Boolean.class);
      Duration offset = fault.at();
      boolean interrupted =
          offset == null ? databaseFaultBegan : context.log().findRecovered(startKey).isPresent();
      CompletableFuture<Report> report =
          context
              .log()
              .computeOnce(
                  new LogKey<>(idPrefix + "end", Report.class),
                  () ->
                      createReport(
                          run,
                          interrupted
                              ? revertFault(run)
                              : runFault(run, awaitStart(startKey, originMillis, offset))));
      context.timers().superviseTask(report);
      faults.add(
          new ScheduledFault(
              idPrefix,
              offset == null ? 0 : originMillis + offset.toMillis(),
              affectsFailover(fault, primary),
              run,
              report));
    }
  }

  /**
   * Ends an earlier controller's effects on the ledger, until {@code recovery} of the ledger's
   * decisions completes. That recovery may wait for them, and only a controller ends some.
   */
  public void revertLedgerEffects(CompletableFuture<?> recovery) {
    TargetBinding binding =
        new TargetBinding(context.plan().settings(), Role.DATABASE.formatName(1));
    List<HarnessFault> planned = context.plan().settings().harnessFaults();
    for (int faultIndex = 0; faultIndex < planned.size(); faultIndex++) {
      List<FaultStep> steps = planned.get(faultIndex).steps();
      for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
        FaultStep step = steps.get(stepIndex);
        if (listRoles(binding.resolveTargets(step)).contains(Role.LEDGER)
            || listRoles(binding.resolvePeers(step)).contains(Role.LEDGER)) {
          revertUntil(recovery, formatIdPrefix(faultIndex) + stepIndex + "/");
        }
      }
    }
  }

  private void revertUntil(CompletableFuture<?> recovery, String stepId) {
    context
        .timers()
        .repeatInBackground(
            REVERT_INTERVAL,
            () -> {
              if (!recovery.isDone()) {
                context
                    .agents()
                    .getAll()
                    .forEach(agent -> agent.revertFaults(stepId, REVERT_INTERVAL));
              }
              return CompletableFuture.completedFuture(recovery.isDone());
            });
  }

  private static String formatIdPrefix(int faultIndex) {
    return "harness/" + faultIndex + "/";
  }

  /** Takes the place of {@link #scheduleFaults} if an earlier controller ended the load. */
  public void adoptSteps(List<StepObservation> steps) {
    adoptedSteps = steps;
  }

  /** Starts the faults that are timed with the database fault's reference step. */
  public void signalReferenceStep() {
    referenceStep.complete(null);
  }

  /** Drops the faults that have not started. */
  public void cancelPendingFaults() {
    cancellation.complete(null);
  }

  /** Waits for the last step of every fault, and returns all steps. */
  public CompletableFuture<List<StepObservation>> awaitSteps() {
    return collectSteps(faults.stream());
  }

  /** Like {@link #awaitSteps}, without waiting. */
  public List<StepObservation> listStepsSoFar() {
    return Stream.concat(
            adoptedSteps.stream(),
            faults.stream().flatMap(fault -> fault.listStepsSoFar().stream()))
        .toList();
  }

  /**
   * Like {@link #awaitSteps}, for the faults on the failover manager or the controller's links that
   * are due by {@code dueMillis}.
   */
  public CompletableFuture<List<StepObservation>> awaitFailoverSteps(long dueMillis) {
    return collectSteps(selectFailoverFaults(dueMillis));
  }

  /**
   * Ends the effects that the steps of {@link #awaitFailoverSteps} left, and fails unless that is
   * confirmed.
   */
  public CompletableFuture<Void> liftFailoverEffects(long dueMillis) {
    return Futures.awaitAll(selectFailoverFaults(dueMillis).map(this::liftEffects));
  }

  private CompletableFuture<Void> liftEffects(ScheduledFault fault) {
    return fault
        .report()
        .thenApply(
            report ->
                report.steps().stream()
                    .flatMap(step -> step.targets().stream())
                    .distinct()
                    .toList())
        .thenCompose(targets -> new StepInjector(context).healProcesses(fault.idPrefix(), targets));
  }

  private static CompletableFuture<Report> createReport(FaultRun run, CompletableFuture<Void> end) {
    return end.thenCompose(unused -> run.collectObservations()).thenApply(Report::new);
  }

  private Stream<ScheduledFault> selectFailoverFaults(long dueMillis) {
    return faults.stream()
        .filter(fault -> fault.affectsFailover() && fault.dueMillis() <= dueMillis);
  }

  /** Returns false if the fault was cancelled. */
  private CompletableFuture<Boolean> awaitStart(
      LogKey<Boolean> startKey, long originMillis, @Nullable Duration offset) {
    CompletableFuture<Void> due =
        offset == null
            ? referenceStep
            : context.clock().awaitTime(originMillis + offset.toMillis());
    return CompletableFuture.anyOf(due, cancellation)
        .thenCompose(
            unused ->
                cancellation.isDone() || offset == null
                    ? CompletableFuture.completedFuture(!cancellation.isDone())
                    : context.log().decideValue(startKey, true));
  }

  /**
   * A round ends the effects that affect its failover. The others end here, because a stalled
   * ledger would block that round. An effect whose end is not confirmed is recorded without one.
   */
  private CompletableFuture<Void> liftOtherEffects(FaultRun run) {
    return run.liftAfterReaction(step -> !isLiftedByRound(step), cancellation)
        .exceptionally(failure -> null);
  }

  private CompletableFuture<Void> runFault(FaultRun run, CompletableFuture<Boolean> start) {
    return start.thenCompose(
        started ->
            started
                ? Futures.runSequence(
                    run::runLeadingSteps, run::runRemainingSteps, () -> liftOtherEffects(run))
                : Futures.createCompleted());
  }

  /** A process that cannot be restored shows as missing load or as a lost ledger majority. */
  private static CompletableFuture<Void> revertFault(FaultRun run) {
    run.recoverSteps();
    return run.revertSteps(step -> true).exceptionally(failure -> null);
  }

  private boolean affectsFailover(HarnessFault fault, String primary) {
    TargetBinding binding = new TargetBinding(context.plan().settings(), primary);
    return fault.steps().stream()
        .anyMatch(
            step ->
                affectsFailover(
                    listRoles(binding.resolveTargets(step)),
                    listRoles(binding.resolvePeers(step))));
  }

  /** A step that also cuts the controller off from the ledger would block its round. */
  private boolean isLiftedByRound(BoundStep step) {
    List<Role> targets = listRoles(step.targets());
    List<Role> peers = listRoles(step.peers());
    return affectsFailover(targets, peers)
        && !targets.contains(Role.LEDGER)
        && !(targets.contains(Role.CONTROLLER) && peers.contains(Role.LEDGER));
  }

  private static boolean affectsFailover(List<Role> targets, List<Role> peers) {
    return targets.contains(Role.FAILOVER_MANAGER)
        || (targets.contains(Role.CONTROLLER) && peers.contains(Role.DATABASE));
  }

  private List<Role> listRoles(List<String> processes) {
    return processes.stream().map(process -> context.plan().getProcess(process).role()).toList();
  }

  private static CompletableFuture<List<StepObservation>> collectSteps(
      Stream<ScheduledFault> selected) {
    return Futures.collectResults(selected.map(ScheduledFault::report).toList())
        .thenApply(reports -> reports.stream().flatMap(report -> report.steps().stream()).toList());
  }
}
