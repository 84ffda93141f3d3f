package org.lossmeter.controller.round;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.LogSequence;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.rules.trial.Tenure;

/**
 * Reads each new primary as soon as it is observed, before a failback or a rejoin can hide its
 * loss. A failed read is repeated for as long as the tenure lasts. No step waits for these reads.
 */
final class IntermediateReads {
  /** The delay before a retry grows by this much with each failure. */
  private static final Duration RETRY_DELAY_INCREMENT = Duration.ofMillis(100);

  private final TrialContext context;

  private final RoundReader reader;
  private final Runnable decisionListener;
  private final LogSequence<RoundRead> readLog;
  private final List<RoundRead> decidedReads;
  private CompletableFuture<?> lastDecision = Futures.createCompleted();
  private @Nullable Tenure lastTenure;
  private long faultMillis;
  private boolean stopped;

  /** Adopts the reads of earlier controllers. {@code decisionListener} runs after each new one. */
  IntermediateReads(
      TrialContext context, RoundPlan round, RoundReader reader, Runnable decisionListener) {
    this.context = context;

    this.reader = reader;
    this.decisionListener = decisionListener;
    this.readLog = new LogSequence<>(context.log(), round.getIdPrefix() + "read/", RoundRead.class);
    this.decidedReads = readLog.recoverValues();
  }

  List<RoundRead> listDecidedReads() {
    return List.copyOf(decidedReads);
  }

  /**
   * Reads each tenure after {@code faultMillis}. The read of the settled primary usually verifies
   * its predecessors in a linear log, so those are read only while {@code mayChangePrimary} holds.
   */
  void startWatching(long faultMillis, BooleanSupplier mayChangePrimary) {
    this.faultMillis = faultMillis;
    BooleanSupplier poll =
        () -> {
          findWritableTenure()
              .filter(tenure -> !tenure.equals(lastTenure))
              .filter(
                  tenure ->
                      tenure.promotion().linearLog() == null || mayChangePrimary.getAsBoolean())
              .ifPresent(this::startRead);
          return stopped;
        };
    context.timers().superviseTask(context.timers().waitUntil(poll));
  }

  /** Abandons the unfinished reads, and returns the others once they are decided. */
  CompletableFuture<List<RoundRead>> stopWatching() {
    stopped = true;
    return lastDecision.thenApply(unused -> listDecidedReads());
  }

  private Optional<Tenure> findLatestTenure() {
    return context
        .monitor()
        .getHistory()
        .findLatestTenure(faultMillis, Long.MAX_VALUE)
        .filter(tenure -> !stopped && tenure.startMillis() > faultMillis);
  }

  /** A deposed primary that outlasts its successor is no new primary. */
  private Optional<Tenure> findWritableTenure() {
    return findLatestTenure()
        .filter(tenure -> context.monitor().listPrimaries().contains(tenure.promotion()))
        .filter(tenure -> !context.monitor().getHistory().isSupersededElection(tenure.promotion()))
        .filter(
            tenure ->
                !context
                    .monitor()
                    .getHistory()
                    .isDeposedPrimaryLatest(faultMillis, Long.MAX_VALUE));
  }

  private void startRead(Tenure tenure) {
    lastTenure = tenure;
    readWithRetries(tenure, context.workers().observeLoad(), RETRY_DELAY_INCREMENT);
  }

  private void readWithRetries(
      Tenure tenure, CompletableFuture<LoadObservation> startCounters, Duration retryDelay) {
    long startMillis = context.clock().getMillis();
    readOnce(tenure)
        .whenComplete(
            (scan, failure) -> {
              if (failure == null) {
                completeRead(tenure, scan, startMillis)
                    .thenAcceptBoth(
                        awaitService(tenure, startCounters),
                        (read, unused) -> saveRead(tenure, read));
              } else if (findLatestTenure().equals(Optional.of(tenure))) {
                Duration nextDelay = retryDelay.plus(RETRY_DELAY_INCREMENT);
                context
                    .timers()
                    .awaitDelay(retryDelay)
                    .thenRun(() -> readWithRetries(tenure, startCounters, nextDelay));
              }
            });
  }

  /** Fails unless the rows are those of {@code tenure}. */
  private CompletableFuture<RoundReader.Scan> readOnce(Tenure tenure) {
    String node = tenure.getNode();
    return checkWritable(tenure)
        .thenCompose(unused -> reader.scanNode(node, RowReader.NO_CURSOR))
        .thenCompose(
            scan ->
                context
                    .monitor()
                    .probeNamedNode(node)
                    .thenCompose(unused -> checkWritable(tenure))
                    .thenApply(unused -> scan));
  }

  /**
   * The rules take the other nodes' roles at a read's end as evidence against a re-election before
   * its cut. The read therefore ends once each has replied after {@code scan}, or is unreachable.
   */
  private CompletableFuture<RoundRead> completeRead(
      Tenure tenure, RoundReader.Scan scan, long startMillis) {
    String node = tenure.getNode();
    return context
        .monitor()
        .probeOtherNodes(node)
        .thenApply(unused -> new ReadObservation(node, startMillis, context.clock().getMillis()))
        .thenApply(scan::createRead);
  }

  private CompletableFuture<Void> checkWritable(Tenure tenure) {
    return findWritableTenure().equals(Optional.of(tenure))
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(
            new IOException(tenure.getNode() + " is not the latest writable primary"));
  }

  /**
   * Completes, without a timeout, once a finished read is known to be that of a primary that served
   * clients. A node that serves none, or whose unobserved successor acknowledged writes before the
   * read, may lack writes that are not lost.
   */
  private CompletableFuture<Void> awaitService(
      Tenure tenure, CompletableFuture<LoadObservation> startCounters) {
    CompletableFuture<Void> served =
        context
            .workers()
            .awaitAck(tenure.getNode())
            .thenCompose(unused -> context.monitor().probeNamedNode(tenure.getNode()));
    startCounters.thenAcceptBoth(
        context.workers().observeLoad(),
        (start, end) -> {
          if (tenure.hasServedAlone(start, end)) {
            served.complete(null);
          }
        });
    return served;
  }

  /**
   * An ack after the next promotion may be that of the node's next tenure. The roles are decided
   * first, because a successor discards a read whose tenure it does not know.
   */
  private void saveRead(Tenure tenure, RoundRead read) {
    if (!findLatestTenure().equals(Optional.of(tenure))) {
      return;
    }
    lastDecision =
        CompletableFuture.allOf(lastDecision, context.monitor().saveObservations())
            .thenCompose(unused -> readLog.appendValue(read))
            .thenRun(() -> decidedReads.add(read))
            .thenRun(decisionListener);
    context.timers().superviseTask(lastDecision);
  }
}
