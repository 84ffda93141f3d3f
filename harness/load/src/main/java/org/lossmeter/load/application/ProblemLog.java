package org.lossmeter.load.application;

import java.util.EnumMap;
import java.util.Map;
import org.lossmeter.common.EventKinds;
import org.lossmeter.load.worker.AckObserver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the application's failures as events, each kind at most once per interval. */
final class ProblemLog {
  private static final long REPEAT_INTERVAL_MICROS = 10_000_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(ProblemLog.class);

  enum Kind {
    EXIT,
    TIMEOUT,
    MALFORMED_LINE,
    UNEXPECTED_ANSWER,
    RETRACTION,
    UNKNOWN_ADDRESS
  }

  private final String name;
  private final AckObserver.Listener events;
  private final Map<Kind, Long> nextMicrosByKind = new EnumMap<>(Kind.class);

  ProblemLog(String name, AckObserver.Listener events) {
    this.name = name;
    this.events = events;
  }

  /** Makes the next problem of each kind an event, so that each round has its own. */
  void resetIntervals() {
    nextMicrosByKind.clear();
  }

  /** Only the worker's log gets {@code detail}, because the program's output may hold a secret. */
  void reportProblem(Kind kind, String description, String detail, long nowMicros) {
    if (nowMicros >= nextMicrosByKind.getOrDefault(kind, Long.MIN_VALUE)) {
      nextMicrosByKind.put(kind, nowMicros + REPEAT_INTERVAL_MICROS);
      String message = "the application " + name + " " + description;
      LOGGER.warn("{}{}", message, detail.isEmpty() ? "" : ": " + detail);
      events.recordEvent(
          EventKinds.APPLICATION_PROBLEM,
          "",
          switch (kind) {
            case RETRACTION -> Map.of("message", message, EventKinds.RETRACTION, "true");
            case MALFORMED_LINE, UNKNOWN_ADDRESS ->
                Map.of("message", message, EventKinds.OUTCOMES_UNAFFECTED, "true");
            case EXIT, TIMEOUT, UNEXPECTED_ANSWER -> Map.of("message", message);
          },
          nowMicros);
    }
  }
}
