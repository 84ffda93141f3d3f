package org.lossmeter.rules.trial;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.lossmeter.common.Event;
import org.lossmeter.common.Timeline;

/** Orders a trial's events once, so that each round can look up its own. */
final class EventIndex {
  private EventIndex() {}

  static Timeline<Event> indexEvents(List<Event> events, Predicate<Event> condition) {
    Timeline<Event> index = new Timeline<>(EventIndex::readMillis);
    events.stream()
        .filter(condition)
        .sorted(Comparator.comparingLong(EventIndex::readMillis))
        .forEach(index::add);
    return index;
  }

  static long readMillis(Event event) {
    return event.readNumber(Event.MILLIS, 0);
  }
}
