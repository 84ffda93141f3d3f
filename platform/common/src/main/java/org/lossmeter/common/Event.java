package org.lossmeter.common;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * An observation that may explain a loss. Events never change a count.
 *
 * @param source the process that recorded the event; events of one source are in order
 * @param kind one of {@link EventKinds}
 * @param node the process that the event concerns, or an empty string
 */
public record Event(String source, String kind, String node, Map<String, String> details) {
  /** The key of the event's time in {@code details}. */
  public static final String MILLIS = "millis";

  private static final int MAX_DIGIT_COUNT = 18;

  public Event {
    details = Collections.unmodifiableMap(new TreeMap<>(details));
  }

  /** Returns the detail {@code key}, or {@code defaultValue} if it is missing or no number. */
  public long readNumber(String key, long defaultValue) {
    String text = details.getOrDefault(key, "");
    return isNumber(text) ? Long.parseLong(text) : defaultValue;
  }

  /** Each round reads the time of every earlier event, and a regular expression is slow. */
  private static boolean isNumber(String text) {
    int startIndex = text.startsWith("-") ? 1 : 0;
    for (int index = startIndex; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return text.length() > startIndex && text.length() - startIndex <= MAX_DIGIT_COUNT;
  }

  public Event withMillis(long millis) {
    return withNumber(MILLIS, millis);
  }

  /**
   * Returns the start of an agent's pause, and otherwise the event's time. The load's clock can
   * omit a part of the pause, so its length does not give its start.
   */
  public long readStartMillis() {
    return readNumber(
        EventKinds.PAUSE_START_MILLIS,
        readNumber(MILLIS, 0) - readNumber(EventKinds.PAUSE_MILLIS, 0));
  }

  public Event withNumber(String key, long value) {
    Map<String, String> changed = new TreeMap<>(details);
    changed.put(key, Long.toString(value));
    return new Event(source, kind, node, changed);
  }

  /** Adds {@code offsetMillis} to the event's time, if it has one. */
  public Event shiftMillis(long offsetMillis) {
    return details.containsKey(MILLIS) ? withMillis(readNumber(MILLIS, 0) + offsetMillis) : this;
  }
}
