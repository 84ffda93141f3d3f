package org.lossmeter.coordinator.fleet;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.lossmeter.common.Endpoint;

/**
 * Whether a machine takes new trials.
 *
 * @param detail the reason for {@code state}; empty if the machine is available
 */
public record MachineStatus(Endpoint agent, State state, String detail) {
  public enum State {
    AVAILABLE,
    /** An attempt was degraded here, and the backoff has not ended. */
    SLOW,
    /** Was slow, and takes only the trials for which no other machine has capacity. */
    ON_PROBATION,
    /** Its agent failed an operation, and the backoff has not ended. */
    FAILING,
    UNREACHABLE,
    /** Was added to the inventory, and its agent has not accepted the campaign. */
    JOINING,
    /** Was removed from the inventory, and still has attempts. */
    DRAINING,
    /** Was removed from the inventory, and has no attempt. */
    DRAINED;

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public String formatLine() {
    return "Machine %s is %s%s."
        .formatted(
            agent, state.getLabel().replace('_', ' '), detail.isEmpty() ? "" : ": " + detail);
  }
}
