package org.lossmeter.database.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lossmeter.common.Json;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.protocol.RowCounts;
import org.lossmeter.database.protocol.Snapshot;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.database.state.Checkpoint;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.database.state.StoredSegments;
import org.lossmeter.network.Resp;
import org.lossmeter.storage.StorageFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bulk reads. {@code SNAPSHOT} divides a file into parts of similar size, whatever the key skew,
 * and {@code EXPORT} streams any run of parts from a thread of its own. No purge removes the log of
 * a snapshot while its connection is open.
 */
final class ExportCommands {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExportCommands.class);
  private static final List<String> FILE_NAMES =
      List.of(StateStore.FILE_NAME, WriteAheadLog.FILE_NAME);

  /** Both memtables are copied, and then encoded. */
  private static final long SNAPSHOT_BYTES = 4L * StateStore.DEFAULT_MEMTABLE_BYTES;

  private final DatabaseNode node;
  private final ServerLoop loop;

  private interface FileQuery {
    Object readResult() throws IOException;
  }

  ExportCommands(DatabaseNode node, ServerLoop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Encodes on an export loop: on a busy core, a full memtable would block probes for seconds. */
  void sendSnapshot(ByteSlices request, ClientConnection connection) {
    LogPosition start = parseStart(request, 2);
    boolean logSelected = isLogSelected(request);
    if (logSelected && start.equals(LogPosition.START)) {
      start = node.getState().findLogStart();
    }
    if (!node.getLog().getHistory().contains(start)
        || (logSelected && node.getState().isLogPurged(start.offset()))) {
      Resp.writeBulk(connection.getOutput(), "");
      return;
    }
    if (logSelected) {
      connection.addCloseListener(node.getLog().pinOffset(start.offset()));
    }
    Supplier<Snapshot> snapshot = logSelected ? captureLog(start) : captureState(start);
    connection.sendDeferredBulk(
        CompletableFuture.supplyAsync(
            () -> {
              ByteWriter encoded = new ByteWriter();
              snapshot.get().writeTo(encoded);
              return encoded;
            },
            loop.selectExportLoop()),
        SNAPSHOT_BYTES);
  }

  void sendRowCounts(ByteSlices request, ClientConnection connection) {
    StateStore state = node.getState();
    long appliedCount = state.getApplied().recordCount();
    long storedCount = state.countRows();
    long newerCount = countRowsFrom(state.listBoundariesFrom(parseStart(request, 1)).get(0));
    RowCounts counts = new RowCounts(appliedCount, storedCount, storedCount - newerCount);
    Resp.writeBulk(connection.getOutput(), new String(Json.toBytes(counts), UTF_8));
  }

  void sendSegmentVersions(ClientConnection connection) {
    sendJson(connection, new StoredSegments(node.getState())::readVersions);
  }

  void sendChecksum(ByteSlices request, ClientConnection connection) {
    StoredSegments segments = new StoredSegments(node.getState());
    int index = (int) Arguments.parseLong(request, 1, 0, segments.getCount() - 1L);
    sendJson(connection, () -> segments.computeChecksum(index));
  }

  void startExport(ByteSlices request, ClientConnection connection) throws IOException {
    StorageFile file = isLogSelected(request) ? node.getLog().getFile() : node.getState().getFile();
    long endOffset = Arguments.parseLong(request, 3, 0, file.getLength());
    long startOffset = Arguments.parseLong(request, 2, 0, endOffset);
    Resp.writeStatus(connection.getOutput(), "OK");
    connection.replaceHandler(
        new ExportStream(loop.selectExportLoop(), file, startOffset, endOffset));
  }

  /** Runs {@code query} on an export loop. The reply is empty if it fails. */
  private void sendJson(ClientConnection connection, FileQuery query) {
    connection.sendDeferredBulk(
        CompletableFuture.supplyAsync(
            () -> {
              ByteWriter reply = new ByteWriter();
              try {
                byte[] json = Json.toBytes(query.readResult());
                reply.writeBytes(json, 0, json.length);
              } catch (IOException e) {
                LOGGER.warn("Reading the state file failed", e);
              }
              return reply;
            },
            loop.selectExportLoop()),
        /* reservedBytes= */ 0);
  }

  private Supplier<Snapshot> captureLog(LogPosition start) {
    LogPosition end = node.getLog().getEnd();
    List<Long> boundaries = new ArrayList<>(List.of(start.offset()));
    node.getState().listBoundariesFrom(start).stream()
        .skip(1)
        .forEach(boundary -> boundaries.add(boundary.position().offset()));
    boundaries.add(end.offset());
    return () ->
        new Snapshot(
            end.recordCount() - start.recordCount(),
            boundaries,
            new ByteReader(new byte[0]),
            new ByteReader(new byte[0]));
  }

  private Supplier<Snapshot> captureState(LogPosition start) {
    StateStore state = node.getState();
    List<Checkpoint.Boundary> boundaries = state.listBoundariesFrom(start);
    long rowCount = countRowsFrom(boundaries.get(0));
    List<Long> offsets = boundaries.stream().map(Checkpoint.Boundary::stateOffset).toList();
    ByteReader keys = state.viewKeys();
    Supplier<ByteReader> unflushedRows = state.copyUnflushedRows();
    return () -> new Snapshot(rowCount, offsets, keys, unflushedRows.get());
  }

  private long countRowsFrom(Checkpoint.Boundary boundary) {
    return node.getState().getApplied().recordCount() - boundary.position().recordCount();
  }

  private static LogPosition parseStart(ByteSlices request, int index) {
    return request.getCount() == index
        ? LogPosition.START
        : LogPosition.parseText(request.getText(index))
            .orElseThrow(
                () ->
                    new RefusedCommandException(
                        "ERR argument " + index + " must be epoch:recordCount:offset"));
  }

  private static boolean isLogSelected(ByteSlices request) {
    return Arguments.parseChoice(request, 1, FILE_NAMES).equals(WriteAheadLog.FILE_NAME);
  }
}
