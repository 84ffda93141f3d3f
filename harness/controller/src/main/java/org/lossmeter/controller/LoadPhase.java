package org.lossmeter.controller;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.agents.ProcessReport;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.controller.load.LoadStart;
import org.lossmeter.controller.log.LargeValue;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.round.RoundReport;
import org.lossmeter.controller.round.RoundSequence;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.TrialSettings;

/** Runs the load, its rounds and the harness faults, and drains the workers. */
final class LoadPhase {
  private static final Duration MAX_START_DELAY = Duration.ofMillis(250);
  private static final LogKey<Report> LOAD_END = new LogKey<>("load/end", Report.class);
  private static final LogKey<LoadObservation> LOAD_DRAINED =
      new LogKey<>("load/drained", LoadObservation.class);

  private final TrialContext context;
  private final ClusterSetup.Result setup;
  private final MetricsRecorder metrics;
  private final LoadStart loadStart;
  private final HarnessFaults harnessFaults;
  private final RoundSequence rounds;
  private final Consumer<ProcessReport> processListener;
  private boolean running;
  private boolean observing;

  /** What the controller observed until {@code endMillis}, when the load could stop. */
  record Report(RoundSequence.End end, List<StepObservation> harnessSteps, long endMillis)
      implements LargeValue {}

  /** {@code settings} has the rate that the load ran at. */
  record Result(
      TrialSettings settings, Report report, List<RoundReport> rounds, LoadObservation totalLoad) {}

  /**
   * {@code processListener} gets a report when the load starts, and when the rounds end early or
   * without a fault.
   */
  LoadPhase(
      TrialContext context,
      RecordingPort recording,
      ClusterSetup.Result setup,
      MetricsRecorder metrics,
      Consumer<ProcessReport> processListener) {
    this.processListener = processListener;
    this.context = context;
    this.setup = setup;
    this.metrics = metrics;
    this.loadStart = new LoadStart(context);
    this.harnessFaults = new HarnessFaults(context);
    this.rounds = new RoundSequence(context, recording, setup, harnessFaults);
  }

  /**
   * Returns the failures that interrupt the load. It returns none while an agent is silent, because
   * that one may have failed first and disturbed an earlier round.
   */
  List<UnplannedFault> listInterruptingFaults() {
    return !running || context.processMonitor().hasSilentAgent()
        ? List.of()
        : context.processMonitor().listFaults();
  }

  /** See {@link RoundSequence#publishRemainder}. */
  CompletableFuture<Boolean> publishRemainder() {
    return observing ? rounds.publishRemainder() : CompletableFuture.completedFuture(false);
  }

  RoundSequence getRounds() {
    return rounds;
  }

  List<RoundObservation> listFinishedRounds() {
    return rounds.listFinishedRounds();
  }

  @Nullable Integer findUnrestoredRound() {
    return rounds.findUnrestoredRound();
  }

  boolean hasFaultBegun() {
    return rounds.hasFaultBegun();
  }

  /**
   * Continues from wherever earlier controllers left the load.
   *
   * @param publishedMillis the last position that one of them published, in case no worker survived
   * @param takeover whether one of them finished set-up
   */
  CompletableFuture<Result> runLoad(long publishedMillis, boolean takeover) {
    long startNanos = context.timers().getNanos();
    Runnable startMonitor =
        () -> {
          if (takeover || context.timers().getNanos() - startNanos > MAX_START_DELAY.toNanos()) {
            context.clock().markLateStart();
          }
          context.monitor().startPolling(setup.statuses(), takeover, loadStart.hasWorkerPosition());
          context.processMonitor().startRecording();
          context.events().startSamplingClocks();
          context.machines().startProbing(rounds::listBegunRounds);
          observing = true;
        };
    context.serverChanges().setBaseline(setup.servers(), rounds::publishOpenRound);
    metrics.markLoadStart();
    return loadStart
        .recoverPosition()
        .thenCompose(
            recoveredMillis ->
                continueLoad(Math.max(recoveredMillis, publishedMillis), startMonitor))
        .thenCompose(this::finishLoad);
  }

  private CompletableFuture<Result> finishLoad(Report report) {
    return metrics
        .markLoadEnd()
        .thenCombine(
            drainLoad(report),
            (unused, totalLoad) ->
                new Result(
                    loadStart.getSettings(), report, rounds.listRounds(report.end()), totalLoad));
  }

  private CompletableFuture<Report> continueLoad(long elapsedMillis, Runnable startMonitor) {
    Optional<Report> recovered = context.log().findRecovered(LOAD_END);
    if (recovered.isPresent()) {
      context.clock().startAt(elapsedMillis);
      startMonitor.run();
      harnessFaults.adoptSteps(recovered.get().harnessSteps());
      return publishEnd(recovered.get());
    }
    return loadStart
        .startLoad(
            elapsedMillis,
            () -> {
              startMonitor.run();
              context.progress().enterPhase(Phase.LOAD, "writing to " + setup.primary());
            })
        .thenCompose(
            unused -> {
              CompletableFuture<Report> report = runRounds();
              context
                  .timers()
                  .superviseTask(
                      context.processMonitor().requestReport().thenAccept(processListener));
              return report;
            })
        .thenCompose(this::decideLoadEnd);
  }

  private CompletableFuture<Report> decideLoadEnd(Report report) {
    running = false;
    context.monitor().saveObservations();
    return context.log().decideValue(LOAD_END, report);
  }

  private CompletableFuture<Report> runRounds() {
    running = true;

    long originMillis = loadStart.getOriginMillis();
    harnessFaults.scheduleFaults(setup.primary(), originMillis, rounds.hasFaultBegun());
    return rounds
        .runRounds(new RoundSchedule(loadStart.getSettings()), originMillis, this::awaitLoadEnd)
        .thenCompose(
            end -> {
              if (end.earlyEnd() != null || !rounds.hasFaultBegun()) {
                processListener.accept(context.processMonitor().getReport());
              }
              harnessFaults.cancelPendingFaults();
              return harnessFaults
                  .awaitSteps()
                  .thenApply(steps -> new Report(end, steps, context.clock().getMillis()));
            })
        .thenCompose(this::publishEnd);
  }

  /**
   * A replacement controller publishes the end, because it has observed more than its predecessor.
   */
  private CompletableFuture<Report> publishEnd(Report report) {
    return context.log().getRecoveredMillis() > 0 && rounds.hasFaultBegun()
        ? rounds.publishEnd(report.end()).thenApply(unused -> report)
        : CompletableFuture.completedFuture(report);
  }

  private CompletableFuture<Void> awaitLoadEnd() {
    context.progress().setActivity("writing until the end of the load");
    return harnessFaults.awaitSteps().thenCompose(unused -> awaitConfiguredLength());
  }

  private CompletableFuture<Void> awaitConfiguredLength() {
    LoadSettings load = loadStart.getSettings().load();
    long durationMillis = load.computeDuration().toMillis();
    Long writeCount = load.writes();
    CompletableFuture<Void> scheduleEnd =
        context.clock().awaitTime(loadStart.getOriginMillis() + durationMillis);
    return writeCount == null
        ? scheduleEnd
        : scheduleEnd.thenCompose(unused -> awaitWrites(writeCount, durationMillis));
  }

  /** Slots skipped during the failover issue no write, so load.writes outlasts its schedule. */
  private CompletableFuture<Void> awaitWrites(long writeCount, long durationMillis) {
    LoadClock clock = context.clock();
    long deadlineMillis =
        clock.getMillis() + durationMillis + context.getFailoverSettings().deadline().toMillis();
    return context
        .timers()
        .waitUntil(
            () ->
                context.workers().getKnownCounters().sent() >= writeCount
                    || clock.getMillis() >= deadlineMillis);
  }

  /**
   * The workers' counters end with their processes, so a replacement controller reads them from the
   * ledger.
   */
  private CompletableFuture<LoadObservation> drainLoad(Report report) {
    return context
        .log()
        .computeOnce(LOAD_DRAINED, () -> context.workers().stopLoad(report.endMillis()));
  }
}
