package org.lossmeter.control;

import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Enumeration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.file.PlantedLog;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rpc.RpcClient;

/** A connection to one agent, with the transfers that take several calls. Thread-safe. */
public final class AgentClient implements AutoCloseable {
  private static final long CHUNK_TIMEOUT_SECONDS = 60;

  /** Exceeds the time for which an export waits for the primary's backlog. */
  private static final Duration EXPORT_PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  private final RpcClient<AgentApi> client;
  private final AgentApi api;

  /** A second connection, opened on first use, so that no heartbeat queues behind a file. */
  private final RpcClient<AgentApi> transferClient;

  public AgentClient(Endpoint endpoint, Credentials credentials, EventLoopGroup group) {
    client =
        RpcClient.create(
            AgentApi.class, endpoint, credentials.clientContext(), credentials.handshake(), group);
    api = client.getProxy();
    transferClient =
        RpcClient.create(
            AgentApi.class, endpoint, credentials.clientContext(), credentials.handshake(), group);
  }

  public AgentApi getApi() {
    return api;
  }

  /** Returns an interface whose calls the agent starts within {@code expiry} or never. */
  public AgentApi getApi(Duration expiry) {
    return client.getProxy(expiry);
  }

  /** Runs the final read on the agent's machine and downloads its ranges. */
  public CompletableFuture<FinalRows> readRows(String attemptId, String node) {
    return downloadRows(attemptId, api.exportRows(attemptId, node));
  }

  /** Runs a round's read on the agent's machine and downloads its ranges. */
  public CompletableFuture<FinalRows> readNewRows(
      String attemptId, String primary, String cursor, String nextCursor) {
    return downloadRows(attemptId, api.exportNewRows(attemptId, primary, cursor, nextCursor));
  }

  private CompletableFuture<FinalRows> downloadRows(
      String attemptId, CompletableFuture<String> export) {
    return BlockingTasks.callAsync(
        () -> {
          String name =
              ProgressTimeout.awaitResult(
                  export, () -> api.getExportProgress(attemptId), EXPORT_PROGRESS_TIMEOUT);
          return FinalRows.readFrom(openFile(attemptId, FileArea.ROWS, name));
        });
  }

  /**
   * Durably uploads the files in {@code directory}, whose {@code SHA256SUMS} would be {@code
   * checksums}.
   */
  public CompletableFuture<Void> stageRecording(
      String attemptId, Path directory, String checksums) {
    String digest = RecordingWriter.computeDigest(checksums);
    return BlockingTasks.runAsync(
        () -> {
          for (String name : FileTransfer.listNames(directory)) {
            try (InputStream input = Files.newInputStream(directory.resolve(name))) {
              for (long offset = 0;
                  offset <= Files.size(directory.resolve(name));
                  offset += FileTransfer.CHUNK_BYTES) {
                awaitReply(
                    transferClient
                        .getProxy()
                        .stageChunk(
                            attemptId,
                            digest,
                            name,
                            offset,
                            input.readNBytes(FileTransfer.CHUNK_BYTES)));
              }
            }
          }
        });
  }

  /**
   * Uploads and closes the {@code archive} of a segment. See {@link AgentApi#storeSegmentChunk}.
   */
  public CompletableFuture<Integer> storeSegment(
      String attemptId, SegmentId id, InputStream archive) {
    return BlockingTasks.callAsync(
        () -> {
          try (archive) {
            for (long offset = 0; true; offset += FileTransfer.CHUNK_BYTES) {
              byte[] chunk = archive.readNBytes(FileTransfer.CHUNK_BYTES);
              int closedRoundCount =
                  awaitReply(
                      transferClient.getProxy().storeSegmentChunk(attemptId, id, offset, chunk));
              if (chunk.length < FileTransfer.CHUNK_BYTES) {
                return closedRoundCount;
              }
            }
          }
        });
  }

  /** Downloads the archive of a segment to {@code file}. */
  public CompletableFuture<Void> fetchSegment(String attemptId, SegmentId id, Path file) {
    return BlockingTasks.runAsync(
        () -> downloadFile(attemptId, FileArea.SEGMENTS, id.formatFileName(), file));
  }

  /** Downloads the committed recording, verifies it and makes it durable. */
  public CompletableFuture<Void> fetchRecording(String attemptId, Path directory) {
    return BlockingTasks.runAsync(
        () -> {
          downloadArea(attemptId, FileArea.RECORDING, directory);
          RecordingWriter.commit(
              directory, Files.readString(directory.resolve(FileTransfer.CHECKSUMS_FILE)));
        });
  }

  /**
   * Downloads a directory per process, with its output and whatever else it wrote for inspection.
   * The copies are durable, because the teardown then deletes the originals.
   */
  public CompletableFuture<Void> fetchLogs(String attemptId, Path directory) {
    return BlockingTasks.runAsync(
        () -> {
          downloadArea(attemptId, FileArea.LOGS, directory);
          if (Files.isDirectory(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
              for (Path path : paths.toList()) {
                DurableFiles.sync(path);
              }
            }
            DurableFiles.syncParent(directory);
          }
        });
  }

  /**
   * Returns the writes that the agent's nodes have dropped on purpose. Blocks, and keeps temporary
   * files in {@code parentDirectory}.
   */
  public IdentitySet readPlantedWrites(String attemptId, Path parentDirectory) throws IOException {
    Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "logs");
    try {
      downloadArea(attemptId, FileArea.LOGS, directory);
      return PlantedLog.readPlanted(directory);
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }

  @Override
  public void close() {
    client.close();
    transferClient.close();
  }

  private void downloadArea(String attemptId, FileArea area, Path directory) throws IOException {
    for (String name : awaitReply(api.listFiles(attemptId, area))) {
      downloadFile(attemptId, area, name, FileTransfer.resolveInside(directory, name));
    }
  }

  private void downloadFile(String attemptId, FileArea area, String name, Path file)
      throws IOException {
    PathUtils.createParentDirectories(file);
    try (OutputStream output = Files.newOutputStream(file)) {
      openFile(attemptId, area, name).transferTo(output);
    }
  }

  /** The stream holds one chunk at a time, and need not be closed. */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes only an Enumeration.
  private InputStream openFile(String attemptId, FileArea area, String name) {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private long offset;
          private boolean ended;

          @Override
          public boolean hasMoreElements() {
            return !ended;
          }

          @Override
          public InputStream nextElement() {
            byte[] chunk =
                awaitReply(transferClient.getProxy().readChunk(attemptId, area, name, offset));
            offset += chunk.length;
            ended = chunk.length < FileTransfer.CHUNK_BYTES;
            return new ByteArrayInputStream(chunk);
          }
        });
  }

  private static <T> T awaitReply(CompletableFuture<T> reply) {
    return reply.orTimeout(CHUNK_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
