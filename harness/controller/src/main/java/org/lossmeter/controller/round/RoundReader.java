package org.lossmeter.controller.round;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.cluster.PrimaryRead;
import org.lossmeter.controller.port.NewRows;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.EarlyEndRules;
import org.lossmeter.rules.trial.VerifiedRows;
import org.lossmeter.settings.LoadSettings;

/**
 * Reads a primary while the load runs. The order is cursor, checkpoint, rows: every write up to the
 * checkpoint's marker has its outcome before the rows are read, and every later write is sent after
 * the cursor.
 */
final class RoundReader {
  private static final Duration CURSOR_TIMEOUT = Duration.ofSeconds(30);

  /** A cursor may need every row, so its timeout grows by this fraction of the load so far. */
  private static final int LOAD_TIME_DIVISOR = 5;

  private final TrialContext context;
  private final RecordingPort recording;
  private final RoundChecks checks;

  /**
   * Precedes the marker of the last finished round's read. A replacement controller has none, and
   * reads every row once.
   */
  private String cursor = RowReader.NO_CURSOR;

  private String previousCursor = RowReader.NO_CURSOR;

  /**
   * Whether the last round's read was complete, so that it may have found rows that {@code cursor}
   * omits.
   */
  private boolean cursorStale;

  private int lastReadIndex;

  /** The number of scans that had their checkpoints, and so went on to the database. */
  private int startedScanCount;

  private static final class ReadFailedException extends IOException {
    private static final long serialVersionUID = 1L;

    private final RoundsFailure.Kind kind;

    ReadFailedException(RoundsFailure.Kind kind, String message) {
      super(message);
      this.kind = kind;
    }
  }

  /** {@code since} and {@code olderRowCount} are null in the first round. */
  record Scan(
      String name,
      @Nullable String since,
      @Nullable Long olderRowCount,
      boolean complete,
      boolean logComplete,
      StoredRows rows,
      List<Checkpoint> checkpoints,
      List<Checkpoint> reservations,
      String nextCursor) {
    RoundRead createRead(ReadObservation interval) {
      return new RoundRead(
          new ReadObservation(
              interval.node(),
              interval.startMillis(),
              interval.endMillis(),
              name,
              since,
              olderRowCount,
              logComplete),
          rows,
          checkpoints,
          reservations);
    }
  }

  RoundReader(TrialContext context, LedgerEvidence evidence) {
    this.context = context;
    this.recording = evidence.recording();
    this.checks = new RoundChecks(evidence);
  }

  /** Reads the primary that ends a round, and fails if there is no single one. */
  CompletableFuture<RoundRead> readSettledPrimary(
      RoundObservation round, Supplier<List<StepObservation>> harnessSteps) {
    int earlierScanCount = startedScanCount;
    return new PrimaryRead<>(
            context,
            Round.createSettleCondition(context, round),
            round.steps(),
            harnessSteps,
            node -> takeCursor(node).thenCompose(nextCursor -> scanNode(node, nextCursor)))
        .readPrimary()
        .thenCompose(
            result -> {
              if (result.failure() != null) {
                return CompletableFuture.failedFuture(
                    new ReadFailedException(
                        EarlyEndRules.classifyRead(
                            result.failure(), startedScanCount > earlierScanCount),
                        result.failure().detail()));
              }
              Scan scan = Objects.requireNonNull(result.value());
              previousCursor = cursor;
              cursor = scan.nextCursor();
              RoundRead read = scan.createRead(Objects.requireNonNull(result.read()));
              cursorStale = scan.complete() && scan.since() != null;
              if (cursorStale) {
                context.progress().recordCompleteRead(read.observation().node(), read.getName());
              }
              return CompletableFuture.completedFuture(read);
            });
  }

  /** Returns which part of a round's read caused {@code failure}. */
  static RoundsFailure.Kind classifyFailure(Throwable failure) {
    return Failures.unwrapFailure(failure) instanceof ReadFailedException read
        ? read.kind
        : RoundsFailure.Kind.READ;
  }

  /** Makes later reads start where the read of {@code report} ended. */
  void finishRound(RoundReport report) {
    checks.finishRound(report);
  }

  /** The result is empty where the adapter's restore checks all rows by itself. */
  CompletableFuture<ExpectedRows> loadExpectedRows() {
    LoadSettings load = context.plan().settings().load();
    return load.application() == null && context.plan().settings().database().cluster() == null
        ? CompletableFuture.completedFuture(ExpectedRows.createEmpty())
        : checks.loadExpectedRows(new ClientSlots(load.clients(), load.applicationClients()));
  }

  /** Returns the cursor from which the last finished round was read. */
  String getPreviousCursor() {
    return previousCursor;
  }

  CompletableFuture<Scan> scanNode(String node, String nextCursor) {
    // The time also differs from the indexes of earlier controllers. Otherwise the workers refuse
    // it.
    lastReadIndex = Math.max(lastReadIndex + 1, Math.toIntExact(context.clock().getMillis()));
    String name = Marker.formatReadName(checks.countFinishedRounds() + 1, lastReadIndex);
    ReadRequest request = new ReadRequest(node, cursor, nextCursor, name);
    String since = checks.findPreviousRead().map(RoundRead::getName).orElse(null);
    return context
        .workers()
        .checkReady()
        .thenCompose(unused -> context.workers().takeCheckpoints(name))
        .thenCompose(
            checkpoints -> {
              startedScanCount++;
              CompletableFuture<NewRows> firstRead = recording.readNewRows(request);
              return checks
                  .loadVerifiedRows()
                  .thenCompose(
                      verified ->
                          firstRead
                              .thenCompose(read -> completeRead(node, name, verified, read))
                              .thenCompose(
                                  read ->
                                      storeScan(
                                          name, since, verified, read, checkpoints, nextCursor)));
            });
  }

  /** Returns {@code read}, or reads every row if its older rows are not verified. */
  private CompletableFuture<NewRows> completeRead(
      String node, String name, VerifiedRows verified, NewRows read) {
    return verified.needsCompleteRead(read.rows(), read.skippedRowCount())
        ? recording.readNewRows(
            new ReadRequest(node, RowReader.NO_CURSOR, RowReader.NO_CURSOR, name))
        : CompletableFuture.completedFuture(read);
  }

  private CompletableFuture<Scan> storeScan(
      String name,
      @Nullable String since,
      VerifiedRows verified,
      NewRows read,
      List<Checkpoint> checkpoints,
      String nextCursor) {
    long skippedCount = read.skippedRowCount();
    CompletableFuture<List<Checkpoint>> reservations = context.workers().listCommittedPrefixes();
    return recording
        .runComputation(() -> verified.omitOlderRows(read.rows(), skippedCount))
        .thenCompose(recording::storeRows)
        .thenCombine(reservations, (stored, unused) -> stored)
        .thenCombine(
            recording.runComputation(() -> verified.countOlderRows(read.rows(), skippedCount)),
            (stored, olderRowCount) ->
                new Scan(
                    name,
                    since,
                    since == null ? null : olderRowCount,
                    skippedCount == 0,
                    read.logComplete(),
                    stored,
                    checkpoints,
                    reservations.join(),
                    nextCursor));
  }

  private CompletableFuture<String> takeCursor(String node) {
    String knownCursor = cursorStale ? RowReader.NO_CURSOR : cursor;
    return context
        .timers()
        .awaitReply(
            context.agents().getHost(node).takeCursor(node, knownCursor),
            CURSOR_TIMEOUT.plusMillis(context.clock().getMillis() / LOAD_TIME_DIVISOR))
        .exceptionally(failure -> RowReader.NO_CURSOR);
  }
}
