package org.lossmeter.rules.trial;

import java.util.Collection;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.StepObservation;

/** Orders a round's writes relative to its steps, by the clients' markers. */
record WriteOrder(RoundRules round) {
  /** Returns whether a client may have sent one write to several primaries. */
  boolean hasRetries() {
    return round.rounds().recording.trial().settings().at("/load/retries").asInt() > 0;
  }

  /** Returns {@code writes} without those that precede an event between the two times. */
  IdentitySet excludeEarlierWrites(IdentitySet writes, long earliestMillis, long latestMillis) {
    if (hasRetries() || writes.isEmpty()) {
      return writes;
    }
    IdentitySet earlier = new IdentitySet();
    for (StepObservation step : round.observed().steps()) {
      if (step.startMillis() <= earliestMillis) {
        // A link step is confirmed at once, and another step by its end at the latest.
        boolean confirmed = step.properties().affectsLinks() || !step.lastsBeyond(latestMillis);
        earlier.addRanges(collectMarkedWrites(step, confirmed));
      }
    }
    return writes.subtract(earlier);
  }

  /**
   * Returns {@code writes} without those that preceded a step that began by {@code millis}. It does
   * not rely on a step's second marker, which a client can take at any later time.
   */
  IdentitySet excludeWritesBeforeSteps(IdentitySet writes, long millis) {
    IdentitySet remaining = writes;
    for (StepObservation step : round.observed().steps()) {
      if (!hasRetries() && step.startMillis() <= millis) {
        remaining = remaining.subtract(selectWritesBefore(remaining, step));
      }
    }
    return remaining;
  }

  /** Returns those of {@code writes} that were first sent before {@code step} began. */
  IdentitySet selectWritesBefore(IdentitySet writes, StepObservation step) {
    return writes.intersect(collectMarkedWrites(step, /* untilSecondMarker= */ false));
  }

  /** Returns those of {@code writes} that were first sent after {@code step} was confirmed. */
  IdentitySet selectWritesAfter(IdentitySet writes, StepObservation step) {
    IdentitySet later = new IdentitySet();
    for (Marker marker : listMarkers(step)) {
      long lastSequence = writes.getRanges(marker.clientId()).getMaximum();
      if (marker.after() < lastSequence) {
        later.add(marker.clientId(), marker.after() + 1, lastSequence);
      }
    }
    return writes.intersect(later);
  }

  private IdentitySet collectMarkedWrites(StepObservation step, boolean untilSecondMarker) {
    IdentitySet marked = new IdentitySet();
    ClientSlots slots = round.getSlots();
    for (Marker marker : listMarkers(step)) {
      // An application may send a write at any time between its request and its answer.
      boolean sentAtOnce = !slots.isApplicationClient(marker.clientId());
      marked.add(
          marker.clientId(), 0, untilSecondMarker && sentAtOnce ? marker.after() : marker.before());
    }
    return marked;
  }

  private Collection<Marker> listMarkers(StepObservation step) {
    return round.getMarkers(step.name()).values();
  }
}
