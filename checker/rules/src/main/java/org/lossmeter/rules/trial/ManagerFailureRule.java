package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;

/** Keeps a failure of the built-in manager's own commands from being charged to the database. */
public final class ManagerFailureRule {
  private ManagerFailureRule() {}

  /**
   * Turns {@code no_primary} into {@code harness_failed} if, since the last promotion, commands
   * failed twice on one server process, which has therefore answered in between. The result has no
   * cause, so no rerun replaces the attempt.
   */
  public static Invalidity attributeFailure(Invalidity failure, List<Event> events) {
    if (failure.reason() != Reason.NO_PRIMARY) {
      return failure;
    }
    Map<String, List<Event>> failuresByNode = new TreeMap<>();
    for (Event event :
        events.stream()
            .sorted(Comparator.comparingLong(event -> event.readNumber(Event.MILLIS, 0)))
            .toList()) {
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
                InvalidityRules.describeHarnessError(
                    "the built-in failover manager's commands failed on %s: %s"
                        .formatted(last.node(), last.details().get("error"))))
        .orElse(failure);
  }
}
