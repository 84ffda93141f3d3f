package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Timeline;
import org.lossmeter.common.fact.HookReport;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * What the rules for the load know of a round that has an injection.
 *
 * @param reports the events in which a hook of this round printed that its fault is applied, or the
 *     built-in manager detected a failure
 * @param routed whether the load passes a router or {@code database.endpoint}
 * @param builtinManager whether the failover tool is lossmeter's own, which stops no server
 */
public record RoundLoad(
    TrialFacts facts,
    RoundObservation observed,
    LoadTimeline timeline,
    List<Event> reports,
    boolean routed,
    boolean builtinManager) {
  /** An agent's clock is aligned with the controller's to within a round trip. */
  private static final long CLOCK_TOLERANCE_MILLIS = 100;

  /** Selects the reports of hooks and of the built-in manager from a trial's {@code events}. */
  public static Timeline<Event> indexReports(List<Event> events) {
    return EventIndex.indexEvents(
        events,
        event ->
            List.of(HookReport.EVENT_KIND, EventKinds.FAILURE_DETECTED).contains(event.kind()));
  }

  public static RoundLoad of(
      TrialRecord trial, TrialFacts facts, RoundObservation observed, Timeline<Event> reports) {
    long startMillis = observed.findFirstInjection().orElseThrow().startMillis();
    return new RoundLoad(
        facts,
        observed,
        new LoadTimeline(observed.samples(), trial.hasSaturatingLoad()),
        reports.listBetween(startMillis - CLOCK_TOLERANCE_MILLIS, observed.samples().endMillis()),
        trial.settings().at("/database").hasNonNull("endpoint")
            || !facts.topology().listProcesses(ProcessKind.ROUTER).isEmpty(),
        trial.settings().at("/failover/manager").asText("builtin").equals("builtin"));
  }

  StepObservation getFirstInjection() {
    return observed.findFirstInjection().orElseThrow();
  }

  boolean isReferenceStep(StepObservation step) {
    return observed.findReferenceStep().equals(Optional.of(step));
  }

  List<String> listWorkers() {
    return Stream.concat(
            facts.topology().listProcesses(ProcessKind.WORKER).stream(),
            timeline.listWorkers().stream())
        .distinct()
        .sorted()
        .toList();
  }

  RoundSamples getSamples() {
    return observed.samples();
  }

  /** Returns the end of the fault's effects. A later restart of dead nodes needs no load. */
  long getEndMillis() {
    return Math.min(
        getSamples().endMillis(),
        Objects.requireNonNullElse(observed.effectsEndMillis(), Long.MAX_VALUE));
  }
}
