package org.lossmeter.adapters.builtin;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.SkippedRows;
import org.lossmeter.common.IoFutures;
import org.lossmeter.common.Json;
import org.lossmeter.common.Polling;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.LogBatch;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.LogRecords;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.protocol.Command;
import org.lossmeter.database.protocol.RowCounts;
import org.lossmeter.database.protocol.Snapshot;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.database.state.StateDecoder;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.AttemptPlan;

/**
 * Reads a node's state or log over several connections at once. The work is divided by file range,
 * so a hot key spreads over all threads.
 */
final class BuiltinRowReader implements RowReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /**
   * Every segment of a rebuilt node has a new version. Reading them all could exceed the
   * controller's timeout for a cursor, after which it reads every row.
   */
  private static final Duration CURSOR_TIME_LIMIT = Duration.ofSeconds(10);

  private static final int MAX_THREADS = 8;

  /**
   * One thread reads the first parts alone. Until the optimizing compiler has run, more threads
   * only contend for the JVM's profiling counters.
   */
  private static final int MAX_WARM_UP_PARTS = 4;

  private static final int INITIAL_BUFFER_BYTES = 256 << 10;

  /** Consumes one frame, passes its rows to the sink and returns their number. */
  private interface FrameDecoder {
    int decodeFrame(ByteReader frames, RowSink sink);
  }

  private final AttemptPlan plan;

  BuiltinRowReader(AttemptPlan plan) {
    this.plan = plan;
  }

  @Override
  public boolean isLogReadable() {
    return true;
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
    readWholeFile(node, StateStore.FILE_NAME, sinks);
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    return readWholeFile(node, WriteAheadLog.FILE_NAME, sinks) == 0
        ? LogCoverage.COMPLETE
        : LogCoverage.EXPIRED;
  }

  @Override
  public void awaitBacklog(String node, Duration timeout) throws IOException {
    try (NodeConnection client = openConnection(node)) {
      Polling.awaitCondition(
          node + " to apply its backlog",
          timeout,
          IOException::new,
          () -> requestPrimaryReport(client).backlogApplied());
    }
  }

  @Override
  public String takeCursor(String primary, String previousCursor) throws IOException {
    BuiltinCursor previous = BuiltinCursor.parseText(previousCursor);
    try (NodeConnection client = openConnection(primary)) {
      LogPosition applied = requestPrimaryReport(client).applied();
      SegmentVerifier verifier = new SegmentVerifier(primary, client, TIMEOUT);
      return new BuiltinCursor(
              applied, verifier.extendSegments(previous.segments(), applied, CURSOR_TIME_LIMIT))
          .formatText();
    }
  }

  @Override
  public boolean readNewRows(
      String node, String cursor, Supplier<RowSink> stateSinks, Supplier<RowSink> logSinks)
      throws IOException {
    BuiltinCursor start = BuiltinCursor.parseText(cursor);
    return readFileFrom(node, StateStore.FILE_NAME, start.findStateEnd(), stateSinks).isPresent()
        && readFileFrom(node, WriteAheadLog.FILE_NAME, start.applied(), logSinks).isPresent();
  }

  /** A node refuses a cursor from which its log is not whole. */
  @Override
  public Optional<SkippedRows> readRound(
      String node,
      String cursor,
      String nextCursor,
      Supplier<RowSink> stateSinks,
      Supplier<RowSink> logSinks)
      throws IOException {
    return RowReader.super
        .readRound(node, cursor, nextCursor, stateSinks, logSinks)
        .map(SkippedRows::markLogComplete);
  }

  /**
   * Empty unless the skipped segments of {@code node} have the bytes that earlier reads decoded.
   */
  @Override
  public OptionalLong countOlderRows(String node, String cursor) throws IOException {
    BuiltinCursor verified = BuiltinCursor.parseText(cursor);
    try (NodeConnection client = openConnection(node)) {
      return new SegmentVerifier(node, client, TIMEOUT).hasSegments(verified.segments())
          ? OptionalLong.of(requestRowCounts(node, verified.findStateEnd().formatText()).older())
          : OptionalLong.empty();
    }
  }

  RowCounts requestRowCounts(String node, String start) throws IOException {
    try (NodeConnection client = openConnection(node)) {
      return Json.getMapper()
          .readValue(
              client.executeCommand(List.of(Command.COUNTROWS.name(), start), TIMEOUT),
              RowCounts.class);
    }
  }

  @Override
  public void close() {
    // Connections and threads last for one read.
  }

  private static FrameDecoder createLogDecoder() {
    LogRecords records = new LogRecords();
    return (frames, sink) -> {
      records.decodeBatch(LogBatch.readFrom(frames));
      records.readRows(sink);
      return records.getCount();
    };
  }

  private static NodeReport requestPrimaryReport(NodeConnection client) throws IOException {
    NodeReport report =
        Json.getMapper()
            .readValue(
                client.executeCommand(List.of(Command.STATUS.name()), TIMEOUT), NodeReport.class);
    if (!report.primary()) {
      throw new IOException(report.node() + " is not the primary");
    }
    return report;
  }

  /** Returns the offset of the first byte that was read. */
  private long readWholeFile(String node, String fileName, Supplier<RowSink> sinks)
      throws IOException {
    return readFileFrom(node, fileName, LogPosition.START, sinks)
        .orElseThrow(() -> new IOException("empty snapshot of the " + fileName + " of " + node));
  }

  /**
   * Returns the offset of the first byte that was read; empty if the node's log lacks the position
   * {@code start}. The snapshot's connection stays open, so that the node does not purge its log.
   */
  private OptionalLong readFileFrom(
      String node, String fileName, LogPosition start, Supplier<RowSink> sinks) throws IOException {
    try (NodeConnection client = openConnection(node)) {
      byte[] reply =
          client.executeCommand(
              List.of(Command.SNAPSHOT.name(), fileName, start.formatText()), TIMEOUT);
      if (reply.length == 0) {
        return OptionalLong.empty();
      }
      Snapshot snapshot = Snapshot.readFrom(new ByteReader(reply));
      StateDecoder decoder = new StateDecoder(snapshot.keys());
      readSnapshot(
          node,
          fileName,
          snapshot,
          fileName.equals(StateStore.FILE_NAME)
              ? () -> decoder.duplicate()::decodeFrame
              : BuiltinRowReader::createLogDecoder,
          sinks);
      return OptionalLong.of(snapshot.boundaries().get(0));
    } catch (MalformedDataException e) {
      throw new IOException("invalid snapshot of the " + fileName + " of " + node, e);
    }
  }

  private void readSnapshot(
      String node,
      String fileName,
      Snapshot snapshot,
      Supplier<FrameDecoder> decoders,
      Supplier<RowSink> sinks)
      throws IOException {
    List<Callable<Long>> tasks = new ArrayList<>();
    List<Long> offsets = selectRangeOffsets(snapshot.boundaries());
    for (int index = 1; index < offsets.size(); index++) {
      List<String> request =
          List.of(
              Command.EXPORT.name(),
              fileName,
              offsets.get(index - 1).toString(),
              offsets.get(index).toString());
      tasks.add(() -> readRange(node, request, decoders.get(), sinks.get()));
    }
    ExecutorService executor =
        Executors.newCachedThreadPool(new DefaultThreadFactory("row-reader", true));
    long rowCount = 0;
    try {
      rowCount +=
          runTasks(
              executor,
              List.of(() -> decodeFrames(snapshot.unflushedFrames(), decoders.get(), sinks.get())));
      rowCount += runTasks(executor, tasks.subList(0, 1));
      rowCount += runTasks(executor, tasks.subList(1, tasks.size()));
    } finally {
      executor.shutdownNow();
    }
    if (rowCount != snapshot.rowCount()) {
      throw new IOException(
          "read "
              + rowCount
              + " of "
              + snapshot.rowCount()
              + " rows in the "
              + fileName
              + " of "
              + node);
    }
  }

  /**
   * Decodes an export until the node closes it. The caller detects a short one by its row count.
   */
  private long readRange(String node, List<String> request, FrameDecoder decoder, RowSink sink)
      throws IOException {
    try (NodeConnection client = openConnection(node)) {
      client.executeCommand(request, TIMEOUT);
      InputStream export = client.openRemainingStream();
      byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
      int bufferedBytes = 0;
      long rowCount = 0;
      while (!Thread.currentThread().isInterrupted()) {
        int readBytes = export.read(buffer, bufferedBytes, buffer.length - bufferedBytes);
        if (readBytes < 0) {
          break;
        }
        ByteReader frames = new ByteReader(buffer, 0, bufferedBytes + readBytes);
        rowCount += decodeFrames(frames, decoder, sink);
        bufferedBytes = frames.getRemaining();
        System.arraycopy(buffer, frames.getOffset(), buffer, 0, bufferedBytes);
        if (bufferedBytes == buffer.length) {
          buffer = Arrays.copyOf(buffer, Frames.MAX_FRAME_BYTES);
        }
      }
      return rowCount;
    }
  }

  /** Returns the limits of a warm-up range, which may be empty, and of one range per thread. */
  private static List<Long> selectRangeOffsets(List<Long> boundaries) {
    int warmUpPartCount = Math.min(MAX_WARM_UP_PARTS, (boundaries.size() - 1) / 3);
    int partCount = boundaries.size() - 1 - warmUpPartCount;
    int rangeCount = Math.min(partCount, MAX_THREADS);
    List<Long> offsets =
        new ArrayList<>(List.of(boundaries.get(0), boundaries.get(warmUpPartCount)));
    for (int index = 1; index <= rangeCount; index++) {
      offsets.add(boundaries.get(warmUpPartCount + index * partCount / rangeCount));
    }
    return offsets;
  }

  /** Runs {@code tasks} concurrently and returns the sum of their row counts. */
  private static long runTasks(ExecutorService executor, List<Callable<Long>> tasks)
      throws IOException {
    long rowCount = 0;
    for (Future<Long> result : tasks.stream().map(executor::submit).toList()) {
      rowCount += IoFutures.awaitResult(result);
    }
    return rowCount;
  }

  private static long decodeFrames(ByteReader frames, FrameDecoder decoder, RowSink sink) {
    long rowCount = 0;
    while (Frames.hasCompleteFrame(frames)) {
      rowCount += decoder.decodeFrame(frames, sink);
    }
    return rowCount;
  }

  private NodeConnection openConnection(String node) throws IOException {
    return NodeConnection.connect(plan.getProcess(node).address(), plan.token(), TIMEOUT);
  }
}
