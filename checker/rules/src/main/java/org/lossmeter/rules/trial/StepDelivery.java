package org.lossmeter.rules.trial;

import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * A paused machine receives a step long after its marker. The acks before the marker then say
 * nothing about the load at the step.
 *
 * @param window the load before the round's first injection, which gives the expected rate
 */
record StepDelivery(RoundRules round, LoadInterval window) {
  /**
   * Returns the milliseconds of load that {@code primary} left unacknowledged while {@code step}
   * was under way. A pause that delays the first injection may have begun in {@code window}, so
   * that interval's unacknowledged load counts too.
   */
  long computeIdleMillis(StepObservation step, String primary) {
    long delayMillis = round.observed().deliveryMillis().getOrDefault(step.name(), 0L);
    if (delayMillis == 0) {
      return 0;
    }
    IdentitySet writes = new IdentitySet();
    for (Marker marker : round.getMarkers(step.name()).values()) {
      if (marker.before() < marker.after()) {
        writes.add(marker.clientId(), marker.before() + 1, marker.after());
      }
    }
    long ackCount = round.getAcks(primary).intersect(writes).getCardinality();
    boolean first = round.observed().findFirstInjection().filter(step::equals).isPresent();
    long windowAckCount =
        LoadRules.limitToSchedule(round, window, primary, window.countAcks(primary));
    long windowIdleMillis = first ? Math.max(0, window.computeIdleMillis(windowAckCount)) : 0;
    long expectedCount =
        round.rounds().recording.trial().hasSaturatingLoad()
            ? Math.max(window.countExpectedAcks(), window.countAcks(primary))
            : window.countExpectedAcks();
    return windowIdleMillis
        + delayMillis
        - ackCount * window.countIncrease(LoadObservation::millis) / Math.max(1, expectedCount);
  }
}
