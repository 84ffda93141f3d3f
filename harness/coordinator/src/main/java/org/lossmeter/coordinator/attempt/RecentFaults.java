package org.lossmeter.coordinator.attempt;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.observation.UnplannedFault;

/**
 * Dates the agents' cumulative fault counters by the round in which they last changed. A failure
 * that the attempt has outlasted by a round explains no later error. Not thread-safe.
 */
final class RecentFaults {
  private record Counter(Endpoint agent, String process, UnplannedFault.Kind kind) {}

  private record Change(long count, int round) {}

  private final Map<Counter, Change> lastChanges = new LinkedHashMap<>();
  private int currentRound = 1;

  /** {@code reportedRound} is 0 while a restarted controller recovers. */
  void recordPoll(AttemptPoll poll, int reportedRound) {
    currentRound = Math.max(currentRound, reportedRound);
    poll.statuses()
        .forEach(
            (agent, status) ->
                status.processes().forEach(process -> recordCounters(agent, process)));
  }

  /** Returns the faults whose counters changed in the current round. */
  List<UnplannedFault> listFaults() {
    return lastChanges.entrySet().stream()
        .filter(entry -> entry.getValue().count() > 0 && entry.getValue().round() == currentRound)
        .map(entry -> new UnplannedFault(entry.getKey().kind(), entry.getKey().process(), ""))
        .toList();
  }

  private void recordCounters(Endpoint agent, ProcessStatus process) {
    for (UnplannedFault.Kind kind : UnplannedFault.Kind.values()) {
      long count = process.getUnplannedCount(kind);
      // The first value that an adopting coordinator sees may date from the first round.
      lastChanges.merge(
          new Counter(agent, process.name(), kind),
          new Change(count, 1),
          (previous, first) ->
              previous.count() == count ? previous : new Change(count, currentRound));
    }
  }
}
