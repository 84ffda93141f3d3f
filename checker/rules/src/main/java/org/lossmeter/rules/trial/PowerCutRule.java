package org.lossmeter.rules.trial;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Timeline;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/**
 * Each machine clears its own flag in a power cut, after any drop of its targets' packets. A target
 * with a late flag goes on syncing writes that an instant cut would have lost.
 */
final class PowerCutRule {
  /** Covers the 10 ms resolution of the machines' clocks, their offsets and the requests' delay. */
  private static final long MAX_SKEW_MILLIS = 100;

  /** The largest error of a machine's offset. */
  private static final long CLOCK_MARGIN_MILLIS = 200;

  private final Timeline<Event> cuts;

  PowerCutRule(List<Event> events) {
    cuts =
        EventIndex.indexEvents(
            events,
            event ->
                event.kind().equals(EventKinds.POWER_CUT)
                    && event.details().containsKey(EventKinds.CUT_AGE_MILLIS));
  }

  void checkStep(StepObservation step, Reasons reasons) {
    if (step.wasSkipped() || !step.action().equals("power-cut")) {
      return;
    }
    List<Event> targetCuts =
        step.targets().stream().flatMap(target -> findCut(step, target).stream()).toList();
    for (Event cut : targetCuts) {
      long lagMillis =
          targetCuts.stream().mapToLong(other -> computeLagMillis(cut, other)).max().orElseThrow();
      if (lagMillis > MAX_SKEW_MILLIS) {
        reasons.add(ReasonDetail.POWER_CUT_SKEWED, step.name(), cut.node(), lagMillis);
      }
    }
  }

  /** Returns the time from the end of {@code other}'s traffic until the flag of {@code cut}. */
  private static long computeLagMillis(Event cut, Event other) {
    boolean sharesFlag =
        Objects.equals(
            cut.details().get(EventKinds.CUT_AT), other.details().get(EventKinds.CUT_AT));
    return (sharesFlag ? 0 : computeFlagMillis(cut) - computeFlagMillis(other))
        + other.readNumber(EventKinds.PACKET_DROP_LEAD_MICROS, 0) / 1000;
  }

  /** The margin can include the cut of an adjacent step, whose flag is further from this one. */
  private Optional<Event> findCut(StepObservation step, String target) {
    long startMillis = step.startMillis();
    long endMillis = Objects.requireNonNullElse(step.endMillis(), startMillis);
    return cuts.streamBetween(startMillis - CLOCK_MARGIN_MILLIS, endMillis + CLOCK_MARGIN_MILLIS)
        .filter(event -> event.node().equals(target))
        .min(
            Comparator.comparingLong(
                event ->
                    Math.max(
                        startMillis - computeFlagMillis(event),
                        computeFlagMillis(event) - endMillis)));
  }

  private static long computeFlagMillis(Event cut) {
    return EventIndex.readMillis(cut) - cut.readNumber(EventKinds.CUT_AGE_MILLIS, 0);
  }
}
