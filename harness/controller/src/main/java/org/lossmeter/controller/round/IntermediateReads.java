package org.lossmeter.controller.round;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.DecisionProposal;
import org.lossmeter.controller.log.LogSequence;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.rules.trial.PrimaryInterval;

/**
 * Reads each new primary as soon as it is observed, before a failback or a rejoin can hide its
 * loss. A failed read is repeated for as long as the interval lasts. No step waits for these reads.
 */
final class IntermediateReads {
  /** The delay before a retry grows by this much with each failure. */
  private static final Duration RETRY_DELAY_INCREMENT = Duration.ofMillis(100);

  private static final Duration HARNESS_CHECK_INTERVAL = Duration.ofMillis(200);

  private final TrialContext context;

  private final RoundReader reader;
  private final Function<RoundRead, DecisionProposal.Store> proposalStores;
  private final Runnable decisionListener;
  private final LogSequence<RoundRead> readLog;
  private final List<RoundRead> decidedReads;
  private final Set<PrimaryInterval> scannedIntervals = new HashSet<>();

  /** The intervals in which a worker or a machine did not answer before the scan had ended. */
  private final Set<PrimaryInterval> blockedIntervals = new LinkedHashSet<>();

  private CompletableFuture<?> lastDecision = Futures.createCompleted();
  private @Nullable PrimaryInterval lastInterval;
  private long faultMillis;
  private boolean stopped;

  /** Adopts the reads of earlier controllers. {@code decisionListener} runs after each new one. */
  IntermediateReads(
      TrialContext context,
      RoundPlan round,
      RoundReader reader,
      Function<RoundRead, DecisionProposal.Store> proposalStores,
      Runnable decisionListener) {
    this.context = context;
    this.proposalStores = proposalStores;

    this.reader = reader;
    this.decisionListener = decisionListener;
    this.readLog = new LogSequence<>(context.log(), round.getIdPrefix() + "read/", RoundRead.class);
    this.decidedReads = readLog.recoverValues();
  }

  List<RoundRead> listDecidedReads() {
    return List.copyOf(decidedReads);
  }

  /** Returns the replaced primaries whose read the harness kept from finishing. */
  List<String> listBlockedNodes() {
    Optional<PrimaryInterval> latest =
        context.monitor().getTimeline(faultMillis).findLatestInterval();
    return blockedIntervals.stream()
        .filter(
            interval ->
                !scannedIntervals.contains(interval) && !latest.equals(Optional.of(interval)))
        .map(PrimaryInterval::getNode)
        .toList();
  }

  /**
   * Reads each interval after {@code faultMillis}. The read of the settled primary usually verifies
   * its predecessors in a linear log, so those are read only while {@code mayChangePrimary} holds.
   */
  void startMonitoring(long faultMillis, BooleanSupplier mayChangePrimary) {
    this.faultMillis = faultMillis;
    BooleanSupplier poll =
        () -> {
          findWritableInterval()
              .filter(interval -> !interval.equals(lastInterval))
              .filter(
                  interval ->
                      interval.promotion().linearLog() == null || mayChangePrimary.getAsBoolean())
              .ifPresent(this::startRead);
          return stopped;
        };
    context.timers().superviseTask(context.timers().waitUntil(poll));
  }

  /** Abandons the unfinished reads, and returns the others once they are decided. */
  CompletableFuture<List<RoundRead>> stopMonitoring() {
    stopped = true;
    return lastDecision.thenApply(unused -> listDecidedReads());
  }

  private Optional<PrimaryInterval> findLatestInterval() {
    return context
        .monitor()
        .getTimeline(faultMillis)
        .findLatestInterval()
        .filter(interval -> !stopped && interval.startMillis() > faultMillis);
  }

  /** A deposed primary that outlasts its successor is no new primary. */
  private Optional<PrimaryInterval> findWritableInterval() {
    return findLatestInterval()
        .filter(interval -> context.monitor().listPrimaries().contains(interval.promotion()))
        .filter(
            interval -> !context.monitor().getHistory().isSupersededElection(interval.promotion()))
        .filter(interval -> !context.monitor().getTimeline(faultMillis).isLatestDeposed());
  }

  private void startRead(PrimaryInterval interval) {
    lastInterval = interval;
    readWithRetries(interval, context.workers().observeLoad(), RETRY_DELAY_INCREMENT);
    checkHarnessLater(interval);
  }

  /** A primary that has been replaced cannot be read again, so the cause must be observed now. */
  private void checkHarnessLater(PrimaryInterval interval) {
    context
        .timers()
        .superviseTask(
            context
                .timers()
                .awaitDelay(HARNESS_CHECK_INTERVAL)
                .thenRun(() -> checkHarness(interval)));
  }

  private void checkHarness(PrimaryInterval interval) {
    if (scannedIntervals.contains(interval)
        || !findLatestInterval().equals(Optional.of(interval))) {
      return;
    }
    context
        .workers()
        .checkReady()
        .handle((unused, failure) -> failure == null)
        .thenAcceptBoth(
            context.machines().probeMachines(),
            (workersReady, machinesAnswered) -> {
              if (workersReady && machinesAnswered) {
                checkHarnessLater(interval);
              } else {
                blockedIntervals.add(interval);
              }
            });
  }

  private void readWithRetries(
      PrimaryInterval interval,
      CompletableFuture<LoadObservation> startCounters,
      Duration retryDelay) {
    long startMillis = context.clock().getMillis();
    readOnce(interval)
        .whenComplete(
            (scan, failure) -> {
              if (failure == null) {
                scannedIntervals.add(interval);
                completeRead(interval, scan, startMillis)
                    .thenAcceptBoth(
                        awaitService(interval, startCounters),
                        (read, unused) -> saveRead(interval, read));
              } else if (findLatestInterval().equals(Optional.of(interval))) {
                Duration nextDelay = retryDelay.plus(RETRY_DELAY_INCREMENT);
                context
                    .timers()
                    .awaitDelay(retryDelay)
                    .thenRun(() -> readWithRetries(interval, startCounters, nextDelay));
              }
            });
  }

  /** Fails unless the rows are those of {@code interval}. */
  private CompletableFuture<RoundReader.Scan> readOnce(PrimaryInterval interval) {
    String node = interval.getNode();
    return checkWritable(interval)
        .thenCompose(unused -> reader.scanNode(node, RowReader.NO_CURSOR))
        .thenCompose(
            scan ->
                context
                    .monitor()
                    .probeNamedNode(node)
                    .thenCompose(unused -> checkWritable(interval))
                    .thenApply(unused -> scan));
  }

  /**
   * The rules take the other nodes' roles at a read's end as evidence against a re-election before
   * its cut. The read therefore ends once each has replied after {@code scan}, or is unreachable.
   */
  private CompletableFuture<RoundRead> completeRead(
      PrimaryInterval interval, RoundReader.Scan scan, long startMillis) {
    String node = interval.getNode();
    return context
        .monitor()
        .probeOtherNodes(node)
        .thenApply(unused -> new ReadObservation(node, startMillis, context.clock().getMillis()))
        .thenApply(scan::createRead);
  }

  private CompletableFuture<Void> checkWritable(PrimaryInterval interval) {
    return findWritableInterval().equals(Optional.of(interval))
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(
            new IOException(interval.getNode() + " is not the latest writable primary"));
  }

  /**
   * Completes, without a timeout, once a finished read is known to be that of a primary that served
   * clients. A node that serves none, or whose unobserved successor acknowledged writes before the
   * read, may lack writes that are not lost.
   */
  private CompletableFuture<Void> awaitService(
      PrimaryInterval interval, CompletableFuture<LoadObservation> startCounters) {
    CompletableFuture<Void> served =
        context
            .workers()
            .awaitAck(interval.getNode())
            .thenCompose(unused -> context.monitor().probeNamedNode(interval.getNode()));
    startCounters.thenAcceptBoth(
        context.workers().observeLoad(),
        (start, end) -> {
          if (interval.hasServedAlone(start, end)) {
            served.complete(null);
          }
        });
    return served;
  }

  /**
   * An ack after the next promotion may be that of the node's next interval. The roles are decided
   * first, because a replacement controller discards a read whose interval it does not know.
   */
  private void saveRead(PrimaryInterval interval, RoundRead read) {
    if (!findLatestInterval().equals(Optional.of(interval))) {
      return;
    }
    lastDecision =
        CompletableFuture.allOf(lastDecision, context.monitor().saveObservations())
            .thenCompose(unused -> readLog.appendValue(read, proposalStores.apply(read)))
            .thenRun(() -> decidedReads.add(read))
            .thenRun(decisionListener);
    context.timers().superviseTask(lastDecision);
  }
}
