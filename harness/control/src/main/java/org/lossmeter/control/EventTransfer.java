package org.lossmeter.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Event;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.Uptime;

/** Downloads an attempt's events from one agent in chunks. It occupies no thread while it waits. */
public record EventTransfer(AgentApi api, String attemptId) {
  /** Returns the events of the agent's processes, with times relative to this call. */
  public CompletableFuture<List<Event>> readEvents() {
    return api.readUptime().thenCompose(this::readEvents);
  }

  /** Returns the events of the agent's processes, with times that count from {@code origin}. */
  public CompletableFuture<List<Event>> readEvents(Uptime origin) {
    return api.listFiles(attemptId, FileArea.LOGS)
        .thenCompose(this::concatenateEventFiles)
        .thenApplyAsync(content -> EventLog.parseEvents(content.toString(UTF_8), origin));
  }

  /** Each event starts with a line feed, so the files need no separator. */
  private CompletableFuture<ByteArrayOutputStream> concatenateEventFiles(List<String> names) {
    CompletableFuture<ByteArrayOutputStream> content =
        CompletableFuture.completedFuture(new ByteArrayOutputStream());
    for (String name : names) {
      if (name.endsWith("/" + EventLog.FILE_NAME)) {
        content = content.thenCompose(output -> appendFile(name, 0, output));
      }
    }
    return content;
  }

  private CompletableFuture<ByteArrayOutputStream> appendFile(
      String name, long offset, ByteArrayOutputStream output) {
    return api.readChunk(attemptId, FileArea.LOGS, name, offset)
        .thenCompose(
            chunk -> {
              output.writeBytes(chunk);
              return chunk.length == FileTransfer.CHUNK_BYTES
                  ? appendFile(name, offset + chunk.length, output)
                  : CompletableFuture.completedFuture(output);
            });
  }
}
