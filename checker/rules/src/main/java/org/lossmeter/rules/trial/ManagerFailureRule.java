package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** Keeps a failure of the built-in manager's own commands from being attributed to the database. */
final class ManagerFailureRule {
  private static final Set<String> KINDS =
      Set.of(EventKinds.PROMOTION, EventKinds.PROCESS_EXIT, EventKinds.COMMAND_FAILED);

  private ManagerFailureRule() {}

  /**
   * Turns {@code no_primary} into {@code harness_failed} if, since the last promotion, commands
   * failed twice on one server process, which has therefore answered in between. The result has no
   * cause, so no rerun replaces the attempt.
   */
  static Invalidity attributeFailure(Invalidity failure, List<Event> events) {
    if (failure.reason() != Reason.NO_PRIMARY) {
      return failure;
    }
    return describeFailedCommands(events.stream())
        .map(InvalidityRules::describeHarnessError)
        .orElse(failure);
  }

  /**
   * Failed commands can keep a replica from its promotion until an effect ends or a dead node
   * returns. The round then says nothing about the planned fault.
   */
  static void checkRound(RoundRules round, long faultMillis, Reasons reasons) {
    Recording recording = round.rounds().recording;
    long endMillis = round.observed().findEndMillis();
    long deadlineMillis =
        faultMillis + recording.trial().findMillis("/failover/deadline").orElse(0L);
    List<Event> events =
        recording.events().stream()
            .filter(event -> KINDS.contains(event.kind()) && getMillis(event) >= faultMillis)
            .toList();
    Stream.of(Math.min(deadlineMillis, endMillis), endMillis)
        .flatMap(
            millis ->
                describeFailedCommands(events.stream().filter(event -> getMillis(event) <= millis))
                    .stream())
        .findFirst()
        .ifPresent(text -> reasons.add(ReasonDetail.UNPLANNED_FAULT, text));
    // An unsealed recording is joined from segments, and each of those repeats a lasting gap.
    long gapFromMillis =
        recording.trial().seal() == null ? round.findStartMillis() : Long.MIN_VALUE;
    if (recording.events().stream()
            .anyMatch(
                event ->
                    isManagerGap(round.rounds().observations, event)
                        && getMillis(event) >= gapFromMillis
                        && getMillis(event) < endMillis)
        && !hasFailedOver(round, faultMillis, deadlineMillis)) {
      reasons.add(
          ReasonDetail.UNPLANNED_FAULT,
          "the built-in failover manager's events are missing, so its commands may have failed");
    }
  }

  /** Returns whether {@code event} says that the manager's later events could not be fetched. */
  static boolean isManagerGap(Observations observed, Event event) {
    return event.kind().equals(EventKinds.EVENTS_MISSING)
        && observed.topology().hasKind(event.node(), ProcessKind.MONITOR);
  }

  /** Returns whether the round's last promotion was of another node, and within the deadline. */
  private static boolean hasFailedOver(RoundRules round, long faultMillis, long deadlineMillis) {
    Optional<String> oldPrimary = round.findOldPrimary().map(RoleObservation::node);
    return round
        .rounds()
        .history
        .listPromotions(faultMillis, round.observed().findEndMillis())
        .stream()
        .max(Comparator.comparingLong(RoleObservation::millis))
        .filter(
            last -> last.millis() <= deadlineMillis && !oldPrimary.equals(Optional.of(last.node())))
        .isPresent();
  }

  private static long getMillis(Event event) {
    return event.readNumber(Event.MILLIS, 0);
  }

  private static Optional<String> describeFailedCommands(Stream<Event> events) {
    Map<String, List<Event>> failuresByNode = new TreeMap<>();
    for (Event event :
        events.sorted(Comparator.comparingLong(ManagerFailureRule::getMillis)).toList()) {
      switch (event.kind()) {
        case EventKinds.PROMOTION -> failuresByNode.clear();
        case EventKinds.PROCESS_EXIT -> failuresByNode.remove(event.node());
        case EventKinds.COMMAND_FAILED ->
            failuresByNode.computeIfAbsent(event.node(), node -> new ArrayList<>()).add(event);
        default -> {}
      }
    }
    return failuresByNode.values().stream()
        .filter(failures -> failures.size() > 1)
        .findFirst()
        .map(failures -> failures.get(failures.size() - 1))
        .map(
            last ->
                "the built-in failover manager's commands failed on %s: %s"
                    .formatted(last.node(), last.details().get("error")));
  }
}
