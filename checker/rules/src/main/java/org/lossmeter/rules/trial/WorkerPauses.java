package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/** Dates the last ack of a worker that was stopped and never ran again to record it. */
public record WorkerPauses(Observations observed, List<Event> events) {
  /** The recorded end of a pause can differ from the true one by about this much. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private record Interval(long startMillis, long endMillis) {}

  /**
   * Returns the start of a pause of {@code worker} that interrupted the run from {@code
   * startMillis} and lasted until {@code exitMillis} or the end of the load, or else {@code
   * exitMillis}. Without its agent's event, an unplanned pause is dated by the poll before it,
   * which can precede the run.
   */
  public long findRunEnd(String worker, long startMillis, long exitMillis) {
    long minEndMillis = Math.min(exitMillis, observed.totalLoad().millis()) - TOLERANCE_MILLIS;
    List<Interval> pauses =
        streamPauses(worker)
            .filter(pause -> pause.startMillis() < exitMillis && pause.endMillis() > minEndMillis)
            .filter(
                pause ->
                    pause.startMillis() >= startMillis
                        || pause.endMillis() > startMillis + TOLERANCE_MILLIS)
            .toList();
    long lastStartMillis =
        pauses.stream().mapToLong(Interval::startMillis).max().orElse(exitMillis);
    return pauses.stream()
        .filter(pause -> pause.endMillis() > lastStartMillis)
        .mapToLong(Interval::startMillis)
        .reduce(lastStartMillis, Math::min);
  }

  private Stream<Interval> streamPauses(String worker) {
    Stream<StepObservation> steps =
        Stream.concat(
            observed.harnessSteps().stream(),
            observed.rounds().stream().flatMap(round -> round.steps().stream()));
    return Stream.concat(
        steps
            .filter(
                step ->
                    step.hasImpact(ActionProperties.Impact.PAUSE)
                        && step.targets().contains(worker))
            .map(step -> createInterval(step.startMillis(), step.endMillis())),
        streamObservedPauses(worker));
  }

  private Stream<Interval> streamObservedPauses(String worker) {
    List<Interval> recorded = listRecordedPauses(worker);
    return Stream.concat(
        recorded.stream(),
        observed.unplannedFaults().stream()
            .filter(
                fault ->
                    fault.kind() == UnplannedFault.Kind.STOPPED && fault.process().equals(worker))
            .filter(
                fault ->
                    recorded.stream()
                        .noneMatch(pause -> fault.overlaps(pause.startMillis(), pause.endMillis())))
            .map(fault -> createInterval(fault.startMillis(), fault.endMillis())));
  }

  private List<Interval> listRecordedPauses(String worker) {
    List<Interval> pauses = new ArrayList<>();
    long endMillis = Long.MAX_VALUE;
    for (int index = events.size() - 1; index >= 0; index--) {
      Event event = events.get(index);
      if (event.node().equals(worker) && event.details().containsKey(Event.MILLIS)) {
        long millis = event.readNumber(Event.MILLIS, 0);
        switch (event.kind()) {
          case EventKinds.WORKER_STOPPED -> pauses.add(new Interval(millis, endMillis));
          case EventKinds.WORKER_CONTINUED, EventKinds.PROCESS_EXIT, EventKinds.PROCESS_RESTART ->
              endMillis = millis;
          default -> {}
        }
      }
    }
    return pauses;
  }

  private static Interval createInterval(@Nullable Long startMillis, @Nullable Long endMillis) {
    return new Interval(
        Objects.requireNonNullElse(startMillis, Long.MAX_VALUE),
        Objects.requireNonNullElse(endMillis, Long.MAX_VALUE));
  }
}
