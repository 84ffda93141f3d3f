package org.lossmeter.controller;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.ledger.MajorityLostException;
import org.lossmeter.ledger.SupersededException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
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

  private boolean logRecovered;
  private @Nullable LoadPhase loadPhase;

  public TrialController(AttemptPlan plan, ControllerPorts ports) {
    this.ports = ports;
    this.context = TrialContext.create(plan, ports, outcome::completeExceptionally);
    this.metrics = new MetricsRecorder(context);
  }

  /**
   * Returns the last progress, in phase {@link Phase#DONE} or {@link Phase#ABORTED}. Fails with a
   * {@link SupersededException} once a successor owns the attempt.
   */
  public CompletableFuture<AttemptProgress> runAttempt() {
    Timers timers = context.timers();
    timers.superviseTask(ports.ledger().awaitMajorityLoss().thenAccept(this::reportMajorityLoss));
    context
        .processWatch()
        .startPolling(
            processes -> processes.findMajorityLoss().ifPresent(this::reportMajorityLoss));
    timers.superviseTask(
        readPublishedMillis().thenCompose(this::runPhases).thenRun(() -> outcome.complete(null)));
    return outcome.handle(
        (unused, failure) -> {
          timers.cancelAll();
          if (failure == null) {
            metrics.endPhase("recording");
            context.progress().finishAttempt(metrics.buildMetrics());
          } else {
            context.progress().abortAttempt(describeAbort(Failures.unwrapFailure(failure)));
          }
          return context.progress().getProgress();
        });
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
                .repeatUntil(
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
              loadPhase = new LoadPhase(context, ports.recording(), setup, metrics);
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

  private Invalidity describeAbort(Throwable failure) {
    if (failure instanceof SupersededException superseded) {
      throw superseded;
    }
    ports.progress().reportFailure(failure);
    Invalidity invalidity =
        new Invalidity(
            failure instanceof MajorityLostException
                ? Reason.LEDGER_MAJORITY_LOST
                : Reason.HARNESS_FAILED,
            Failures.describeFailure(failure));
    boolean beforeFault =
        loadPhase == null
            ? logRecovered && context.log().findRecovered(SETUP_END).isEmpty()
            : !loadPhase.hasFaultBegun();
    return beforeFault ? invalidity.markBeforeFault() : invalidity;
  }
}
