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
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.ledger.MajorityLostException;
import org.lossmeter.ledger.SupersededException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Takes one attempt from wherever its predecessors left it to a committed recording, or aborts it.
 * It records observations and draws no conclusion from them.
 *
 * <p>This class and its parts use no thread, socket or clock but those behind {@link
 * ControllerPorts}, so equal replies at equal times give equal requests. Not thread-safe.
 */
public final class TrialController {
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofMinutes(2);

  private static final LogKey<ClusterSetup.Result> SETUP_END =
      new LogKey<>("setup/end", ClusterSetup.Result.class);
  private static final LogKey<String> CHECKSUMS = new LogKey<>("recording", String.class);

  private final ControllerPorts ports;
  private final TrialContext context;
  private final MetricsRecorder metrics;

  /** Completes with the commit of the recording, or with the first failure of any task. */
  private final CompletableFuture<Void> outcome = new CompletableFuture<>();

  private final CompletableFuture<Invalidity> machineFailure = new CompletableFuture<>();
  private final CompletableFuture<Void> majorityLoss = new CompletableFuture<>();
  private boolean logRecovered;
  private final ProcessGraph topology;
  private @Nullable LoadPhase loadPhase;
  private @Nullable RecordingPhase recordingPhase;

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
                    .map(this::concludeAbort)
                    .orElseGet(() -> CompletableFuture.completedFuture(abort)))
        .thenApply(this::finishAttempt)
        .whenComplete((progress, failure) -> timers.cancelAll());
  }

  /** Applies the replacement of a ledger node. Call it only after {@link #runAttempt}. */
  public void updatePlan(AttemptPlan plan) {
    context.processMonitor().updatePlan(plan);
  }

  /**
   * The result of an aborted attempt comes from its segments, so they must have all that the ledger
   * has decided. Without its majority, the ledger may never answer.
   */
  private CompletableFuture<Optional<Invalidity>> concludeAbort(Invalidity abort) {
    LoadPhase load = loadPhase;
    if (load == null) {
      return CompletableFuture.completedFuture(Optional.of(abort));
    }
    Timers timers = context.timers();
    return CompletableFuture.anyOf(
            timers.awaitReply(context.log().closeLog(), HarnessFailureRules.AGENT_LEASE),
            majorityLoss)
        .exceptionally(timeout -> null)
        .thenCompose(unused -> timers.awaitDelay(Duration.ZERO))
        .thenCompose(unused -> publishRemainder(load))
        .handle(
            (unstored, failure) ->
                confirmMajority(redateFailure(abort))
                    // A history that the ledger holds and that cannot be judged may have a finding.
                    .thenApply(
                        confirmed ->
                            (failure == null ? unstored : confirmed.majorityConfirmed())
                                ? InvalidityRules.describeUnstoredFindings(abort)
                                : confirmed))
        .thenCompose(result -> result.thenApply(Optional::of));
  }

  /** Returns whether the attempt has a finding that no agent could store. */
  private CompletableFuture<Boolean> publishRemainder(LoadPhase load) {
    Timers timers = context.timers();
    CompletableFuture<Boolean> history =
        timers
            .awaitReply(load.publishRemainder(), PUBLICATION_TIMEOUT)
            .applyToEither(
                majorityLoss
                    .thenCompose(lost -> timers.awaitDelay(AgentGroup.REPLY_TIMEOUT))
                    .thenApply(unused -> false),
                Function.identity());
    return recordingPhase == null
        ? history
        : recordingPhase
            .hasUnstoredFindings()
            .thenCompose(unstored -> unstored ? CompletableFuture.completedFuture(true) : history);
  }

  /** The ledger may have decided a further round since the failure was found. */
  private Invalidity redateFailure(Invalidity abort) {
    return abort.equals(machineFailure.getNow(null)) ? findFatalFailure().orElse(abort) : abort;
  }

  /** The finished rounds keep their verdicts only if the ledger has never lost its majority. */
  private CompletableFuture<Invalidity> confirmMajority(Invalidity abort) {
    if (abort.cause() == null || loadPhase == null || loadPhase.listFinishedRounds().isEmpty()) {
      return CompletableFuture.completedFuture(abort);
    }
    return context
        .timers()
        .awaitReply(ports.ledger().confirmMajority(), AgentGroup.REPLY_TIMEOUT)
        .handle((unused, failure) -> abort.withMajorityConfirmed(failure == null));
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
    findFatalFailure().ifPresent(machineFailure::complete);
  }

  private Optional<Invalidity> findFatalFailure() {
    return loadPhase == null || context.plan().settings().mayFailMachines()
        ? Optional.empty()
        : new HarnessFailureRules(
                topology, loadPhase.listInterruptingFaults(), loadPhase.listFinishedRounds())
            .findFatalFailure();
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
    CompletableFuture<Void> recovery = log.recoverEntries();
    new HarnessFaults(context).revertLedgerEffects(recovery);
    return recovery
        .thenRun(() -> logRecovered = true)
        .thenCompose(
            unused ->
                log.findRecovered(SETUP_END).isPresent()
                    ? new ProposalRecovery(context).adoptProposals()
                    : requireSetupMachines())
        .thenCompose(unused -> log.computeOnce(SETUP_END, new ClusterSetup(context)::setUpCluster))
        .thenCompose(
            setup -> {
              LoadPhase phase =
                  new LoadPhase(context, ports.recording(), setup, metrics, this::checkProcesses);
              loadPhase = phase;
              return phase
                  .runLoad(publishedMillis, log.findRecovered(SETUP_END).isPresent())
                  .thenCompose(
                      load -> {
                        RecordingPhase last =
                            new RecordingPhase(
                                context, ports, metrics, setup, load, phase.getRounds());
                        recordingPhase = last;
                        return log.computeOnce(CHECKSUMS, last::stageRecording);
                      });
            })
        .thenCompose(ports.recording()::commitRecording);
  }

  /**
   * The coordinator ends a set-up that loses any other machine. It moves the controller instead,
   * because only the ledger shows whether set-up had ended.
   */
  private CompletableFuture<Void> requireSetupMachines() {
    AttemptPlan plan = context.plan();
    Optional<ProcessPlan> lost =
        plan.processes().stream()
            .filter(process -> process.role() != Role.LEDGER)
            .filter(process -> plan.formerControllerAgents().contains(process.agent()))
            .filter(
                process ->
                    !process.agent().equals(plan.getProcess(Role.CONTROLLER.formatName(1)).agent()))
            .findFirst();
    return lost.isEmpty()
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(
            new AttemptAbortedException(
                InvalidityRules.describeLostAgents(
                    "the agent %s of %s was lost during set-up"
                        .formatted(lost.get().agent(), lost.get().name()))));
  }

  private void reportMajorityLoss(String detail) {
    majorityLoss.complete(null);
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
      majorityLoss.complete(null);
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
