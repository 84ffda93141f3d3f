package org.lossmeter.controller.round;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/**
 * What is known of a round so far.
 *
 * @param degraded whether the fault was withheld because the trial was not healthy
 * @param unplannedFaults the failures that were found before the fault
 */
public record RoundReport(
    RoundObservation observation, boolean degraded, List<UnplannedFault> unplannedFaults) {
  RoundReport withPromotion(LoadObservation promotion) {
    return new RoundReport(copyObservation(promotion, null, null), degraded, unplannedFaults);
  }

  /** {@code read} is null if the read failed. */
  public RoundObservation completeObservation(LoadObservation end, @Nullable ReadObservation read) {
    return copyObservation(observation.promotion(), end, read);
  }

  private RoundObservation copyObservation(
      @Nullable LoadObservation promotion,
      @Nullable LoadObservation end,
      @Nullable ReadObservation read) {
    return new RoundObservation(
        observation.steps(),
        observation.completed(),
        observation.effectsEndMillis(),
        observation.windowStart(),
        observation.faultStart(),
        promotion,
        end,
        read);
  }
}
