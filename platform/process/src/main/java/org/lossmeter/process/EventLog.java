package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Event;
import org.lossmeter.common.Failures;
import org.lossmeter.common.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a process's {@link Event}s to a file, one JSON document per line. The file survives
 * restarts of the process. Thread-safe.
 */
public final class EventLog {
  public static final String FILE_NAME = "events.jsonl";

  private static final Logger LOGGER = LoggerFactory.getLogger(EventLog.class);

  private final String source;
  private final Path file;

  public EventLog(String source, Path runtimeDirectory) {
    this.source = source;
    this.file = runtimeDirectory.resolve(FILE_NAME);
  }

  /** Appends an event that happens now. */
  public void record(String kind, String node, Map<String, String> details) {
    record(kind, node, details, System.nanoTime());
  }

  /**
   * Appends an event that happened at {@code nanoTime}. A write error is only logged, because
   * events never change a count.
   */
  public synchronized void record(
      String kind, String node, Map<String, String> details, long nanoTime) {
    Event event = new Event(source, kind, node, details);
    LOGGER.debug("{} {} {}", kind, node, event.details());
    try {
      Uptime now = Uptime.readClock();
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanoTime);
      Entry entry = new Entry(event, new Uptime(now.bootId(), now.millis() - ageMillis));
      // The leading line feed ends a line that an earlier incarnation left incomplete.
      String line = "\n" + new String(Json.toBytes(entry), UTF_8);
      Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      LOGGER.warn("Cannot append the {} event to {}: {}", kind, file, Failures.describeFailure(e));
    }
  }

  /**
   * Returns the complete events in a file's {@code content} in order. Their times count from {@code
   * origin}. An event from before a reboot has no time.
   */
  public static List<Event> parseEvents(String content, Uptime origin) {
    List<Event> events = new ArrayList<>();
    for (String line : content.lines().filter(text -> !text.isEmpty()).toList()) {
      try {
        Entry entry = Json.getMapper().readValue(line, Entry.class);
        Uptime uptime = entry.uptime();
        events.add(
            uptime != null && uptime.bootId().equals(origin.bootId())
                ? entry.event().withMillis(uptime.millis() - origin.millis())
                : entry.event());
      } catch (IOException e) {
        LOGGER.warn("Skipping an incomplete event: {}", line);
      }
    }
    return events;
  }

  private record Entry(@JsonUnwrapped Event event, @Nullable Uptime uptime) {}
}
