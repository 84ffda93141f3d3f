package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;

/**
 * One worker's acks from one node, without a gap. A restart breaks every connection, so a run has
 * the acks of one process.
 *
 * @param newConnection whether its process may differ from that of the previous run
 */
record AckRun(long startMillis, long endMillis, boolean newConnection) {
  /** A run whose end was not recorded lasts for ever. */
  static List<AckRun> listRuns(List<Event> events, String node) {
    List<AckRun> runs = new ArrayList<>();
    Map<String, Long> endMillisBySource = new HashMap<>();
    for (int index = events.size() - 1; index >= 0; index--) {
      Event event = events.get(index);
      if (event.kind().equals(EventKinds.ACKS_STOPPED) && event.node().equals(node)) {
        endMillisBySource.put(event.source(), event.readNumber(Event.MILLIS, 0));
      } else if (event.kind().equals(EventKinds.ACKS_STARTED) && event.node().equals(node)) {
        runs.add(
            new AckRun(
                event.readNumber(Event.MILLIS, 0),
                endMillisBySource.getOrDefault(event.source(), Long.MAX_VALUE),
                event.details().containsKey(EventKinds.NEW_CONNECTION)));
      }
    }
    return runs;
  }
}
