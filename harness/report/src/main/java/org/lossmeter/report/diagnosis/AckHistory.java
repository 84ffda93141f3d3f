package org.lossmeter.report.diagnosis;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.rules.trial.WorkerPauses;

/** When clients received acks from each node, according to the workers' events. Immutable. */
public final class AckHistory {
  /** Workers record no shorter gap, so a shorter one between two workers is no measurement. */
  private static final long MIN_GAP_MILLIS = 80;

  /** Acks that stopped this long before a round's end, and for good, never resumed. */
  private static final long MIN_FINAL_GAP_MILLIS = 1_000;

  private static final long STEADY_MILLIS = 5_000;

  /**
   * This many gaps in {@link #STEADY_MILLIS} before a fault come from a low rate, not an outage.
   */
  private static final int MIN_SPARSE_GAP_COUNT = 5;

  /** {@code endMillis} is {@link Long#MAX_VALUE} if the interval never ended. */
  public record Interval(long startMillis, long endMillis) {
    static long findMaxMillis(List<Interval> intervals) {
      return intervals.stream().mapToLong(Interval::computeMillis).max().orElse(0);
    }

    static long sumMillis(List<Interval> intervals) {
      return intervals.stream().mapToLong(Interval::computeMillis).sum();
    }

    public long computeMillis() {
      return endMillis - startMillis;
    }

    public boolean isOpen() {
      return endMillis == Long.MAX_VALUE;
    }
  }

  private record Run(String node, long startMillis, long endMillis, long afterCancelCount) {}

  private final List<Run> runs = new ArrayList<>();
  private final WorkerPauses pauses;

  AckHistory(List<Event> events, WorkerPauses pauses) {
    this.pauses = pauses;
    List<Event> starts = new ArrayList<>();
    for (Event event : events) {
      if (!event.details().containsKey(Event.MILLIS)) {
        continue;
      }
      switch (event.kind()) {
        case EventKinds.ACKS_STARTED -> starts.add(event);
        case EventKinds.ACKS_STOPPED ->
            endRuns(
                starts,
                start -> start.source().equals(event.source()) && start.node().equals(event.node()),
                event);
        case EventKinds.PROCESS_EXIT, EventKinds.POWER_CUT, EventKinds.PROCESS_RESTART ->
            endRuns(starts, start -> start.source().equals(event.node()), event);
        default -> {}
      }
    }
    starts.forEach(start -> addUnfinishedRun(start, Long.MAX_VALUE));
    runs.sort(Comparator.comparingLong(Run::startMillis));
  }

  /** Returns the disjoint times, within the given ones, at which {@code nodes} acknowledged. */
  public List<Interval> listIntervals(Predicate<String> nodes, long fromMillis, long untilMillis) {
    Deque<Interval> merged = new ArrayDeque<>();
    for (Run run : runs) {
      long startMillis = Math.max(fromMillis, run.startMillis());
      long endMillis = Math.min(untilMillis, run.endMillis());
      if (startMillis <= endMillis && nodes.test(run.node())) {
        if (!merged.isEmpty() && startMillis - MIN_GAP_MILLIS < merged.getLast().endMillis()) {
          endMillis = Math.max(endMillis, merged.getLast().endMillis());
          startMillis = merged.removeLast().startMillis();
        }
        merged.add(new Interval(startMillis, endMillis));
      }
    }
    return List.copyOf(merged);
  }

  /** Returns the time of the last ack from {@code node} within the given times. */
  OptionalLong findLastAck(String node, long fromMillis, long untilMillis) {
    return listIntervals(node::equals, fromMillis, untilMillis).stream()
        .mapToLong(Interval::endMillis)
        .max();
  }

  long countAcksAfterCancel(String node, long fromMillis, long untilMillis) {
    return runs.stream()
        .filter(
            run ->
                run.node().equals(node)
                    && run.endMillis() >= fromMillis
                    && run.endMillis() <= untilMillis)
        .mapToLong(Run::afterCancelCount)
        .sum();
  }

  /**
   * Returns the intervals without any ack that overlap the given times, in order. The last one is
   * open if acks did not resume by {@code resumeMillis}, which may follow those times. The result
   * is empty if no worker recorded an earlier ack.
   */
  Optional<List<Interval>> findOutages(long fromMillis, long untilMillis, long resumeMillis) {
    List<Interval> active = listIntervals(node -> true, 0, untilMillis);
    if (active.isEmpty() || active.get(0).startMillis() > fromMillis) {
      return Optional.empty();
    }
    List<Interval> steadyGaps = new ArrayList<>();
    List<Interval> outages = new ArrayList<>();
    for (int index = 1; index < active.size(); index++) {
      Interval gap =
          new Interval(
              /* startMillis= */ active.get(index - 1).endMillis(),
              /* endMillis= */ active.get(index).startMillis());
      if (gap.startMillis() < untilMillis && gap.endMillis() > fromMillis - STEADY_MILLIS) {
        (gap.endMillis() > fromMillis ? outages : steadyGaps).add(gap);
      }
    }
    long thresholdMillis =
        Math.min(Interval.findMaxMillis(outages), 2 * Interval.findMaxMillis(steadyGaps));
    if (steadyGaps.size() >= MIN_SPARSE_GAP_COUNT) {
      outages.removeIf(gap -> gap.computeMillis() < thresholdMillis);
    }
    long lastMillis = active.get(active.size() - 1).endMillis();
    if (untilMillis - lastMillis > Math.max(MIN_FINAL_GAP_MILLIS, thresholdMillis)) {
      long endMillis =
          listIntervals(node -> true, untilMillis, resumeMillis).stream()
              .mapToLong(Interval::startMillis)
              .findFirst()
              .orElse(Long.MAX_VALUE);
      outages.add(new Interval(lastMillis, endMillis));
    }
    return Optional.of(outages);
  }

  private void endRuns(List<Event> starts, Predicate<Event> ended, Event end) {
    for (Event start : starts.stream().filter(ended).toList()) {
      if (end.kind().equals(EventKinds.ACKS_STOPPED)) {
        addRun(start, RoundFacts.getMillis(end), end.readNumber("after_cancel", 0));
      } else {
        addUnfinishedRun(start, RoundFacts.getMillis(end));
      }
    }
    starts.removeIf(ended);
  }

  private void addUnfinishedRun(Event start, long exitMillis) {
    addRun(start, pauses.findRunEnd(start.source(), RoundFacts.getMillis(start), exitMillis), 0);
  }

  private void addRun(Event start, long endMillis, long afterCancelCount) {
    long startMillis = RoundFacts.getMillis(start);
    runs.add(
        new Run(start.node(), startMillis, Math.max(startMillis, endMillis), afterCancelCount));
  }
}
