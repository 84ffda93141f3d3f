package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  /** Appends an event. A write error is only logged, because events never change a count. */
  public synchronized void record(String kind, String node, Map<String, String> details) {
    Event event = new Event(source, kind, node, details);
    LOGGER.debug("{} {} {}", kind, node, event.details());
    // The leading line feed ends a line that an earlier incarnation left incomplete.
    String line = "\n" + new String(Json.toBytes(event), UTF_8);
    try {
      Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      LOGGER.warn("Cannot append the {} event to {}: {}", kind, file, Failures.describeFailure(e));
    }
  }

  /** Returns the complete events of {@code file} in order; none if it does not exist. */
  public static List<Event> read(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    if (!Files.exists(file)) {
      return events;
    }
    for (String line :
        new String(Files.readAllBytes(file), UTF_8)
            .lines()
            .filter(text -> !text.isEmpty())
            .toList()) {
      try {
        events.add(Json.getMapper().readValue(line, Event.class));
      } catch (IOException e) {
        LOGGER.warn("Skipping an incomplete event in {}: {}", file, line);
      }
    }
    return events;
  }
}
