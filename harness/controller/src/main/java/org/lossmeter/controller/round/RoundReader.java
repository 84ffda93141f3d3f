package org.lossmeter.controller.round;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.cluster.PrimaryRead;
import org.lossmeter.controller.cluster.SettleCondition;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.ReadObservation;

/**
 * Reads a primary while the load runs. The order is cursor, checkpoint, rows: every write up to the
 * checkpoint's marker has its outcome before the rows are read, and every later write is sent after
 * the cursor.
 */
final class RoundReader {
  private static final Duration CURSOR_TIMEOUT = Duration.ofSeconds(30);

  private final TrialContext context;
  private final RecordingPort recording;

  /**
   * Precedes the marker {@code previousName}. A successor controller has none, and reads every row
   * once.
   */
  private String cursor = RowReader.NO_CURSOR;

  private String previousCursor = RowReader.NO_CURSOR;
  private @Nullable String previousName;
  private LossBounds earlierLoss = LossBounds.ZERO;
  private int finishedCount;
  private int lastReadIndex;

  /** {@code since} is null if every row was read. */
  record Scan(String name, @Nullable String since, StoredRows rows, String nextCursor) {
    RoundRead createRead(ReadObservation interval) {
      return new RoundRead(
          new ReadObservation(
              interval.node(), interval.startMillis(), interval.endMillis(), name, since),
          rows);
    }
  }

  RoundReader(TrialContext context, RecordingPort recording) {
    this.context = context;
    this.recording = recording;
  }

  /** Reads the primary that ends a round, and fails if there is no single one. */
  CompletableFuture<RoundRead> readSettledPrimary(SettleCondition condition) {
    return new PrimaryRead<>(
            context,
            condition,
            node -> takeCursor(node).thenCompose(nextCursor -> scanNode(node, nextCursor)))
        .readPrimary()
        .thenCompose(
            result -> {
              if (result.failure() != null) {
                return CompletableFuture.failedFuture(new IOException(result.failure().detail()));
              }
              Scan scan = Objects.requireNonNull(result.value());
              previousCursor = cursor;
              cursor = scan.nextCursor();
              return publishLoss(scan.createRead(Objects.requireNonNull(result.read())));
            });
  }

  /** Makes later reads start where the last of a finished round's {@code reads} ended. */
  void finishRound(List<RoundRead> reads) {
    finishedCount++;
    previousName = reads.get(reads.size() - 1).getName();
    earlierLoss = earlierLoss.add(RoundRead.findHighestLoss(reads));
  }

  /** Returns the cursor from which the last finished round was read. */
  String getPreviousCursor() {
    return previousCursor;
  }

  CompletableFuture<Scan> scanNode(String node, String nextCursor) {
    // The time also differs from the indexes of earlier controllers. Otherwise the workers refuse
    // it.
    lastReadIndex = Math.max(lastReadIndex + 1, Math.toIntExact(context.clock().getMillis()));
    String name = Marker.formatReadName(finishedCount + 1, lastReadIndex);
    String startCursor = cursor;
    String startName = previousName;
    return context
        .workers()
        .checkReady()
        .thenCompose(unused -> context.workers().takeCheckpoints(name))
        .thenCompose(
            checkpoints ->
                recording.storeNewRows(
                    new ReadRequest(node, startCursor, name, startName, checkpoints)))
        .thenApply(rows -> new Scan(name, rows.complete() ? null : startName, rows, nextCursor));
  }

  /** Leaves the loss so far with the agents, in case the attempt ends without a recording. */
  CompletableFuture<RoundRead> publishLoss(RoundRead read) {
    LossBounds loss = read.rows().loss();
    return loss.upper() == 0
        ? CompletableFuture.completedFuture(read)
        : context.agents().recordRoundLoss(earlierLoss.add(loss)).thenApply(unused -> read);
  }

  private CompletableFuture<String> takeCursor(String node) {
    return context
        .timers()
        .awaitReply(context.agents().getHost(node).takeCursor(node, cursor), CURSOR_TIMEOUT)
        .exceptionally(failure -> RowReader.NO_CURSOR);
  }
}
