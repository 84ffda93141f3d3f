package org.lossmeter.common;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * An observation that may explain a loss. Events never change a count and carry no timestamp.
 *
 * @param source the process that recorded the event; events of one source are in order
 * @param kind one of {@link EventKinds}
 * @param node the process that the event concerns, or an empty string
 */
public record Event(String source, String kind, String node, Map<String, String> details) {
  public Event {
    details = Collections.unmodifiableMap(new TreeMap<>(details));
  }
}
