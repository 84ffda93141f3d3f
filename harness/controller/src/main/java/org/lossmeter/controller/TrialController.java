package org.lossmeter.controller;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.agents.ProcessReport;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.ledger.MajorityLostException;
import org.lossmeter.ledger.SupersededException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttemptPlan;

/**
 * Takes one attempt from wherever its predecessors left it to a committed recording, or aborts it.
 * It records observations and draws no conclusion from them.
 *
 * <p>This class and its parts use no thread, socket or clock but those behind {@link
 * ControllerPorts}, so equal replies at equal times give equal requests. Not thread-safe.
 */
public final class TrialController {
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

  private static final LogKey<ClusterSetup.Result> SETUP_END =
      new LogKey<>("setup/end", ClusterSetup.Result.class);
  private static final LogKey<String> CHECKSUMS = new LogKey<>("recording", String.class);

  private final ControllerPorts ports;
  private final TrialContext context;
  private final MetricsRecorder metrics;

  /** Completes with the commit of the recording, or with the first failure of any task. */
  private final CompletableFuture<Void> outcome = new CompletableFuture<>();

  private final CompletableFuture<Invalidity> machineFailure = new CompletableFuture<>();
  private boolean logRecovered;
  private final ProcessGraph topology;
  private @Nullable LoadPhase loadPhase;

  public TrialController(AttemptPlan plan, ControllerPorts ports) {
    this.ports = ports;
    this.topology = plan.settings().createProcessGraph();
    this.context = TrialContext.create(plan, ports, outcome::completeExceptionally);
    this.metrics = new MetricsRecorder(context);
  }

  /**
   * Returns the last progress, in phase {@link Phase#DONE} or {@link Phase#ABORTED}. Fails with a
   * {@link SupersededException} once a replacement controller owns the attempt.
   */
  public CompletableFuture<AttemptProgress> runAttempt() {
    Timers timers = context.timers();
    timers.superviseTask(ports.ledger().awaitMajorityLoss().thenAccept(this::reportMajorityLoss));
    context.processMonitor().startPolling(this::checkProcesses);
    timers.superviseTask(
        readPublishedMillis().thenCompose(this::runPhases).thenRun(() -> outcome.complete(null)));
    return outcome
        .thenApply(unused -> Optional.<Invalidity>empty())
        .exceptionallyCompose(
            failure -> describeAbort(Failures.unwrapFailure(failure)).thenApply(Optional::of))
        .applyToEither(machineFailure.thenApply(Optional::of), Function.identity())
        .thenCompose(
            abort ->
                abort
                    .map(this::confirmMajority)
                    .orElseGet(() -> CompletableFuture.completedFuture(abort)))
        .thenApply(this::finishAttempt)
        .whenComplete((progress, failure) -> timers.cancelAll());
  }

  /** Applies the replacement of a ledger node. Call it only after {@link #runAttempt}. */
  public void updatePlan(AttemptPlan plan) {
    context.processMonitor().updatePlan(plan);
  }

  /** The finished rounds keep their verdicts only if the ledger has never lost its majority. */
  private CompletableFuture<Optional<Invalidity>> confirmMajority(Invalidity abort) {
    if (abort.cause() == null || loadPhase == null || loadPhase.listFinishedRounds().isEmpty()) {
      return CompletableFuture.completedFuture(Optional.of(abort));
    }
    return context
        .timers()
        .awaitReply(ports.ledger().confirmMajority(), AgentGroup.REPLY_TIMEOUT)
        .handle((unused, failure) -> Optional.of(abort.withMajorityConfirmed(failure == null)));
  }

  private AttemptProgress finishAttempt(Optional<Invalidity> abort) {
    if (abort.isPresent()) {
      Invalidity invalidity =
          createFailureRules()
              .addDisturbedRounds(abort.get())
              .withUnrestoredRound(loadPhase == null ? null : loadPhase.findUnrestoredRound());
      context.progress().abortAttempt(isBeforeFault() ? invalidity.markBeforeFault() : invalidity);
    } else {
      metrics.endPhase("recording");
      context.progress().finishAttempt(metrics.buildMetrics());
    }
    return context.progress().getProgress();
  }

  /** Once the load has ended, the final read may succeed in spite of a failed machine. */
  private void checkProcesses(ProcessReport processes) {
    if (processes.findMajorityLoss().isPresent()) {
      context
          .timers()
          .superviseTask(
              context
                  .processMonitor()
                  .confirmMajorityLoss(processes)
                  .thenAccept(loss -> loss.ifPresent(this::reportMajorityLoss)));
    }
    if (loadPhase != null && !context.plan().settings().mayFailMachines()) {
      new HarnessFailureRules(
              topology, loadPhase.listInterruptingFaults(), loadPhase.listFinishedRounds())
          .findFatalFailure()
          .ifPresent(machineFailure::complete);
    }
  }

  private HarnessFailureRules createFailureRules() {
    return HarnessFailureRules.ofRunningAttempt(
        topology,
        context.processMonitor().listFaults(),
        loadPhase == null ? List.of() : loadPhase.listFinishedRounds(),
        context.plan().settings().mayFailMachines());
  }

  /** Returns the load's position in the local agent's progress, which may be a predecessor's. */
  private CompletableFuture<Long> readPublishedMillis() {
    return context
        .agents()
        .readLocalStatus()
        .handle(
            (status, failure) ->
                status == null || status.progress() == null
                    ? 0L
                    : status.progress().elapsedMillis());
  }

  private CompletableFuture<Void> runPhases(long publishedMillis) {
    ControllerLog log = context.log();
    context
        .timers()
        .superviseTask(
            context
                .timers()
                .pollUntil(
                    PROGRESS_INTERVAL,
                    () -> {
                      context.progress().publishProgress();
                      return CompletableFuture.completedFuture(false);
                    }));
    return log.recoverEntries()
        .thenRun(() -> logRecovered = true)
        .thenCompose(unused -> log.computeOnce(SETUP_END, new ClusterSetup(context)::setUpCluster))
        .thenCompose(
            setup -> {
              loadPhase =
                  new LoadPhase(context, ports.recording(), setup, metrics, this::checkProcesses);
              return loadPhase
                  .runLoad(publishedMillis, log.findRecovered(SETUP_END).isPresent())
                  .thenCompose(
                      load ->
                          log.computeOnce(
                              CHECKSUMS,
                              new RecordingPhase(context, ports, metrics, setup, load)
                                  ::stageRecording));
            })
        .thenCompose(ports.recording()::commitRecording);
  }

  private void reportMajorityLoss(String detail) {
    outcome.completeExceptionally(new MajorityLostException(detail));
  }

  private CompletableFuture<Invalidity> describeAbort(Throwable failure) {
    if (failure instanceof SupersededException superseded) {
      throw superseded;
    }
    if (failure instanceof AttemptAbortedException aborted) {
      return CompletableFuture.completedFuture(aborted.invalidity);
    }
    ports.progress().reportFailure(failure);
    String detail = Failures.describeFailure(failure);
    if (failure instanceof MajorityLostException) {
      return CompletableFuture.completedFuture(InvalidityRules.describeMajorityLoss(detail));
    }
    Invalidity error = InvalidityRules.describeHarnessError(detail);
    return isBeforeFault()
        ? CompletableFuture.completedFuture(error)
        : context
            .processMonitor()
            .awaitRepliesOrLosses()
            .thenApply(unused -> createFailureRules().attributeError(error));
  }

  private boolean isBeforeFault() {
    return loadPhase == null
        ? logRecovered && context.log().findRecovered(SETUP_END).isEmpty()
        : !loadPhase.hasFaultBegun();
  }
}
