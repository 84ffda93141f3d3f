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
 * @param resumeMillis the start of the next run if that has no new connection, or else {@code
 *     endMillis}
 * @param processIdentity the process that accepted the new connection; empty if it is unknown
 */
record AckRun(
    long startMillis,
    long endMillis,
    boolean newConnection,
    long resumeMillis,
    String processIdentity) {
  /** A run whose end was not recorded lasts for ever. */
  static List<AckRun> listRuns(List<Event> events, String node) {
    List<AckRun> runs = new ArrayList<>();
    Map<String, Long> endMillisBySource = new HashMap<>();
    Map<String, Long> resumeMillisBySource = new HashMap<>();
    for (int index = events.size() - 1; index >= 0; index--) {
      Event event = events.get(index);
      if (event.kind().equals(EventKinds.ACKS_STOPPED) && event.node().equals(node)) {
        endMillisBySource.put(event.source(), event.readNumber(Event.MILLIS, 0));
      } else if (event.kind().equals(EventKinds.ACKS_STARTED) && event.node().equals(node)) {
        long startMillis = event.readNumber(Event.MILLIS, 0);
        long endMillis = endMillisBySource.getOrDefault(event.source(), Long.MAX_VALUE);
        boolean newConnection = event.details().containsKey(EventKinds.NEW_CONNECTION);
        runs.add(
            new AckRun(
                startMillis,
                endMillis,
                newConnection,
                resumeMillisBySource.getOrDefault(event.source(), endMillis),
                event.details().getOrDefault(EventKinds.PROCESS_IDENTITY, "")));
        resumeMillisBySource.compute(
            event.source(), (source, later) -> newConnection ? null : startMillis);
      }
    }
    return runs;
  }
}
