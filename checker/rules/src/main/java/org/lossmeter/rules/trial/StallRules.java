package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/**
 * Decides whether a recorded stall of lossmeter's own processes explains why a round's primaries
 * were not verified. Such a round says nothing against the system under test.
 *
 * @param agentPauses the pauses that the agents recorded when they resumed
 */
record StallRules(RoundObservation round, List<RoleObservation> roles, List<Event> agentPauses) {
  private record Stall(String description, long startMillis, long endMillis) {}

  /** Must follow every other rule of the round. */
  void explainReasons(Reasons reasons) {
    if (round.steps().stream()
        .anyMatch(step -> step.failure() == StepObservation.Failure.TIMED_OUT)) {
      return;
    }
    // The controller repeats the wait for a settled primary after a pause, but never a step.
    if (reasons.listReasons().contains(Reason.NOT_SETTLED)) {
      explainBy(streamStalledSteps(), reasons);
    } else if (reasons.listReasons().contains(Reason.UNREAD_PRIMARY)) {
      explainBy(
          Stream.of(
                  streamStalledSteps(),
                  streamBlockedReads(),
                  streamAgentPauses(),
                  streamControllerGaps())
              .flatMap(stalls -> stalls),
          reasons);
    }
  }

  private void explainBy(Stream<Stall> stalls, Reasons reasons) {
    StepObservation first = round.findFirstInjection().orElse(null);
    if (first == null) {
      return;
    }
    // An effect that never ended is a timeout after the last step, which no earlier stall explains.
    long fromMillis =
        round.effectsEndMillis() == null
            ? round.steps().get(round.steps().size() - 1).startMillis()
            : first.startMillis();
    stalls
        .filter(
            stall -> stall.endMillis() >= fromMillis && stall.startMillis() < round.findEndMillis())
        .findFirst()
        .ifPresent(stall -> reasons.add(ReasonDetail.HARNESS_STALLED, stall.description()));
  }

  private Stream<Stall> streamStalledSteps() {
    return round.steps().stream()
        .filter(step -> step.failure() == StepObservation.Failure.AGENT_STALLED)
        .map(
            step ->
                new Stall(
                    "an agent stalled at step '" + step.name() + "'",
                    step.startMillis(),
                    Objects.requireNonNullElse(step.endMillis(), Long.MAX_VALUE)));
  }

  private Stream<Stall> streamBlockedReads() {
    return round.blockedReads().stream()
        .map(
            node ->
                new Stall(
                    "a worker or a machine did not answer during the read of " + node,
                    Long.MIN_VALUE,
                    Long.MAX_VALUE));
  }

  /** A hook may pause a whole machine on purpose. */
  private Stream<Stall> streamAgentPauses() {
    boolean hasExternalStep =
        round.steps().stream()
            .anyMatch(step -> step.injectsFault() && step.properties().external());
    return agentPauses.stream()
        .filter(event -> !hasExternalStep)
        .map(
            event -> {
              long resumeMillis = event.readNumber(Event.MILLIS, 0);
              return new Stall(
                  "the agent of " + event.node() + " paused",
                  event.readStartMillis(),
                  resumeMillis);
            });
  }

  private Stream<Stall> streamControllerGaps() {
    return roles.stream()
        .filter(role -> role.role() == NodeRole.UNOBSERVED)
        .map(
            gap ->
                new Stall("the controller paused or was replaced", gap.millis(), findGapEnd(gap)));
  }

  private long findGapEnd(RoleObservation gap) {
    return roles.stream()
        .filter(role -> role.node().equals(gap.node()) && role.millis() > gap.millis())
        .mapToLong(RoleObservation::millis)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
