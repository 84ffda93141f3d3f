package org.lossmeter.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Event;

class EventLogTest {
  @TempDir Path directory;

  @Test
  void keepsEventsOnBothSidesOfIncompleteLine() throws IOException {
    Path file = directory.resolve(EventLog.FILE_NAME);
    new EventLog("source", directory).record("first", "database-1", Map.of("detail", "two\nlines"));
    Files.writeString(file, "\n{\"source\":\"sou", StandardOpenOption.APPEND);
    new EventLog("source", directory).record("second", "", Map.of());

    assertThat(EventLog.parseEvents(Files.readString(file), new Uptime("another boot", 0)))
        .containsExactly(
            new Event("source", "first", "database-1", Map.of("detail", "two\nlines")),
            new Event("source", "second", "", Map.of()));
  }

  @Test
  void parsesNoEventsFromEmptyContent() throws IOException {
    assertThat(EventLog.parseEvents("", Uptime.readClock())).isEmpty();
  }

  @Test
  void timesBackdatedEventRelativeToOrigin() throws IOException {
    Uptime origin = Uptime.readClock();
    new EventLog("source", directory)
        .record("kind", "", Map.of(), System.nanoTime() - TimeUnit.MINUTES.toNanos(1));
    long elapsedMillis = Uptime.readClock().millis() - origin.millis();

    Event event =
        EventLog.parseEvents(Files.readString(directory.resolve(EventLog.FILE_NAME)), origin)
            .get(0);

    assertThat(event.readNumber(Event.MILLIS, 0) + 60_000)
        .isBetween(-elapsedMillis - 10, elapsedMillis + 10);
  }
}
