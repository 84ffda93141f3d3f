package org.lossmeter.recording.observation;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One injection of the trial's fault, up to the read that follows it. A null value was not
 * observed.
 *
 * @param steps the steps that were begun, in order
 * @param completed false if the fault was interrupted, or an effect was lifted before its time
 * @param effectsEndMillis when the last step had run and the last effect had ended, including those
 *     of harness faults on the failover manager
 * @param windowStart the counters at the marker {@link org.lossmeter.recording.Marker#WINDOW_STEP}
 * @param faultStart the counters at the marker of the first injected step
 * @param promotion the first counters after the last promotion or restart of a primary, or after
 *     {@code effectsEndMillis} if there was none
 * @param end the last counters before the read
 */
public record RoundObservation(
    List<StepObservation> steps,
    boolean completed,
    @Nullable Long effectsEndMillis,
    @Nullable LoadObservation windowStart,
    @Nullable LoadObservation faultStart,
    @Nullable LoadObservation promotion,
    @Nullable LoadObservation end,
    @Nullable ReadObservation read) {
  public RoundObservation {
    steps = List.copyOf(steps);
  }

  public Optional<StepObservation> findFirstInjection() {
    return steps.stream().filter(StepObservation::injectsFault).findFirst();
  }
}
