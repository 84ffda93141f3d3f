package org.lossmeter.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.lang3.ArrayUtils;
import org.lossmeter.common.Event;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.Uptime;

/**
 * Downloads an attempt's events from one agent in chunks. A later call fetches and parses only what
 * the files have gained. It occupies no thread while it waits. Thread-safe.
 */
public final class EventTransfer {
  private final AgentApi api;
  private final String attemptId;
  private final Map<String, Prefix> prefixByFile = new ConcurrentHashMap<>();

  /** The events in a file's first {@code byteCount} bytes, with times from {@code origin}. */
  private record Prefix(Uptime origin, long byteCount, List<Event> events) {}

  public EventTransfer(AgentApi api, String attemptId) {
    this.api = api;
    this.attemptId = attemptId;
  }

  /** Returns the events of the agent's processes, with times relative to this call. */
  public CompletableFuture<List<Event>> readEvents() {
    return api.readUptime().thenCompose(this::readEvents);
  }

  /** Returns the events of the agent's processes, with times that count from {@code origin}. */
  public CompletableFuture<List<Event>> readEvents(Uptime origin) {
    return api.listFiles(attemptId, FileArea.LOGS).thenCompose(names -> readFiles(names, origin));
  }

  private CompletableFuture<List<Event>> readFiles(List<String> names, Uptime origin) {
    List<Event> events = new ArrayList<>();
    CompletableFuture<?> transfer = CompletableFuture.completedFuture(null);
    for (String name : names) {
      if (name.endsWith("/" + EventLog.FILE_NAME)) {
        transfer =
            transfer.thenCompose(unused -> readFile(name, origin)).thenAccept(events::addAll);
      }
    }
    return transfer.thenApply(unused -> events);
  }

  private CompletableFuture<List<Event>> readFile(String name, Uptime origin) {
    Prefix known = prefixByFile.get(name);
    Prefix prefix =
        known != null && known.origin.equals(origin) ? known : new Prefix(origin, 0, List.of());
    return appendFile(name, prefix.byteCount, new ByteArrayOutputStream())
        .thenApplyAsync(
            output -> parseRemainder(name, prefix, output.toByteArray()), BlockingTasks.EXECUTOR);
  }

  /** Each event starts with a line feed. The last one may be incomplete, so it is fetched again. */
  private List<Event> parseRemainder(String name, Prefix prefix, byte[] remainder) {
    int lastOffset = Math.max(0, ArrayUtils.lastIndexOf(remainder, (byte) '\n'));
    List<Event> events = new ArrayList<>(prefix.events);
    events.addAll(EventLog.parseEvents(new String(remainder, 0, lastOffset, UTF_8), prefix.origin));
    prefixByFile.put(
        name, new Prefix(prefix.origin, prefix.byteCount + lastOffset, List.copyOf(events)));
    String lastLine = new String(remainder, lastOffset, remainder.length - lastOffset, UTF_8);
    events.addAll(EventLog.parseEvents(lastLine, prefix.origin));
    return events;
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
