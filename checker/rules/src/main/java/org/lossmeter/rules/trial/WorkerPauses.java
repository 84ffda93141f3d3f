package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/** Dates the last ack of a worker that was stopped and never ran again to record it. */
public record WorkerPauses(Observations observed) {
  /** The recorded end of a pause can differ from the true one by about this much. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private record Interval(long startMillis, long endMillis) {}

  /**
   * Returns the start of a pause of {@code worker} that interrupted the run from {@code
   * startMillis} and lasted until {@code exitMillis} or the end of the load, or else {@code
   * exitMillis}. An unplanned pause is dated by the poll before it, which can precede the run.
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
        observed.unplannedFaults().stream()
            .filter(
                fault ->
                    fault.kind() == UnplannedFault.Kind.STOPPED && fault.process().equals(worker))
            .map(fault -> createInterval(fault.startMillis(), fault.endMillis())));
  }

  private static Interval createInterval(@Nullable Long startMillis, @Nullable Long endMillis) {
    return new Interval(
        Objects.requireNonNullElse(startMillis, Long.MAX_VALUE),
        Objects.requireNonNullElse(endMillis, Long.MAX_VALUE));
  }
}
