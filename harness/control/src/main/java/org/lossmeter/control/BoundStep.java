package org.lossmeter.control;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;

/** A fault step whose targets and peers are process names. {@code id} is unique in the attempt. */
public record BoundStep(String id, FaultStep step, List<String> targets, List<String> peers) {
  /**
   * Returns when the agent ends the effect, or null if only the controller does. A stopped
   * controller sees no promotion, so its {@code duration_from} counts from {@code
   * failoverDeadline}.
   */
  public @Nullable Duration findAgentTimeout(Duration failoverDeadline) {
    Duration duration = step.duration();
    if (duration == null || step.durationFrom() == null) {
      return duration;
    }
    return step.action() == Action.SIGNAL && targets.contains(Role.CONTROLLER.getLabel())
        ? failoverDeadline.plus(duration)
        : null;
  }
}
