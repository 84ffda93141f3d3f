package org.lossmeter.report.diagnosis;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/** Dates the last ack of a worker that was stopped and never ran again to record it. */
record WorkerPauses(Observations observed) {
  /** The recorded end of a pause can differ from the true one by about this much. */
  private static final long TOLERANCE_MILLIS = 1_000;

  /**
   * Returns the start of a pause of {@code worker} that interrupted the run from {@code
   * startMillis} and lasted until {@code exitMillis} or the end of the load, or else {@code
   * exitMillis}. An unplanned pause is dated by the poll before it, which can precede the run.
   */
  long findRunEnd(String worker, long startMillis, long exitMillis) {
    long minEndMillis = Math.min(exitMillis, observed.totalLoad().millis()) - TOLERANCE_MILLIS;
    return streamPauses(worker)
        .filter(pause -> pause.startMillis() < exitMillis && pause.endMillis() > minEndMillis)
        .filter(
            pause ->
                pause.startMillis() >= startMillis
                    || pause.endMillis() > startMillis + TOLERANCE_MILLIS)
        .mapToLong(AckHistory.Interval::startMillis)
        .max()
        .orElse(exitMillis);
  }

  private Stream<AckHistory.Interval> streamPauses(String worker) {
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

  private static AckHistory.Interval createInterval(
      @Nullable Long startMillis, @Nullable Long endMillis) {
    return new AckHistory.Interval(
        Objects.requireNonNullElse(startMillis, Long.MAX_VALUE),
        Objects.requireNonNullElse(endMillis, Long.MAX_VALUE));
  }
}
