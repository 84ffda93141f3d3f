package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
 * @param observedEndMillis {@code endMillis}, or the exit or last pause of a worker that did not
 *     record it
 */
record AckRun(
    long startMillis,
    long endMillis,
    boolean newConnection,
    long resumeMillis,
    String processIdentity,
    long observedEndMillis) {
  private static final Set<String> EXIT_KINDS =
      Set.of(EventKinds.PROCESS_EXIT, EventKinds.POWER_CUT, EventKinds.PROCESS_RESTART);

  /** A run whose end was not recorded lasts for ever. */
  static List<AckRun> listRuns(List<Event> events, String node, WorkerPauses pauses) {
    Map<String, Event> nextEndBySource = new HashMap<>();
    List<AckRun> runs = new ArrayList<>();
    Map<String, Long> endMillisBySource = new HashMap<>();
    Map<String, Long> resumeMillisBySource = new HashMap<>();
    for (int index = events.size() - 1; index >= 0; index--) {
      Event event = events.get(index);
      if (event.kind().equals(EventKinds.ACKS_STOPPED) && event.node().equals(node)) {
        endMillisBySource.put(event.source(), event.readNumber(Event.MILLIS, 0));
        nextEndBySource.put(event.source(), event);
      } else if (EXIT_KINDS.contains(event.kind())) {
        nextEndBySource.put(event.node(), event);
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
                event.details().getOrDefault(EventKinds.PROCESS_IDENTITY, ""),
                findObservedEnd(event, nextEndBySource.put(event.source(), event), pauses)));
        resumeMillisBySource.compute(
            event.source(), (source, later) -> newConnection ? null : startMillis);
      }
    }
    return runs;
  }

  /** {@code next} is the worker's first stop, exit or start after {@code start}. */
  private static long findObservedEnd(Event start, @Nullable Event next, WorkerPauses pauses) {
    long startMillis = start.readNumber(Event.MILLIS, 0);
    long nextMillis = next == null ? Long.MAX_VALUE : next.readNumber(Event.MILLIS, 0);
    return switch (next == null ? "" : next.kind()) {
      case EventKinds.ACKS_STOPPED -> nextMillis;
      case EventKinds.ACKS_STARTED -> startMillis;
      default -> Math.max(startMillis, pauses.findRunEnd(start.source(), startMillis, nextMillis));
    };
  }
}
