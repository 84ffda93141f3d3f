package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A failure of {@code process} that no agent caused. {@code detail} may be empty. The times are
 * those of the controller's polls, or null if they are unknown.
 *
 * @param startMillis the last poll before the failure
 * @param endMillis the last poll that reported it
 */
public record UnplannedFault(
    Kind kind,
    String process,
    String detail,
    @Nullable Long startMillis,
    @Nullable Long endMillis) {
  public enum Kind {
    @JsonProperty("replication_down")
    REPLICATION_DOWN("did not replicate as configured before the fault"),
    @JsonProperty("exited")
    EXITED("exited without a fault step"),
    @JsonProperty("stopped")
    STOPPED("was stopped without a fault step"),
    /** The agent refused a poll or did not reply to it. It may only have been slow. */
    @JsonProperty("agent_unreachable")
    AGENT_UNREACHABLE("is on a machine whose agent is unreachable"),
    /**
     * The agent refused a connection, no longer ran the attempt, or was silent for its whole lease.
     */
    @JsonProperty("agent_lost")
    AGENT_LOST("is on a machine whose agent was lost"),
    @JsonProperty("agent_restarted")
    AGENT_RESTARTED("is on a machine whose agent restarted"),
    @JsonProperty("disk_full")
    DISK_FULL("is on a machine whose disk was full"),
    /** The process that emulates a real server's disk was stopped, or exited. */
    @JsonProperty("volume_failed")
    VOLUME_FAILED("is on a FUSE volume that failed"),

    /** The process that connects the network namespaces to the harness exited. */
    @JsonProperty("gateway_failed")
    GATEWAY_FAILED("is in a network namespace whose gateway exited");

    private final String description;

    Kind(String description) {
      this.description = description;
    }
  }

  public UnplannedFault {
    Objects.requireNonNull(kind, "kind");
    Objects.requireNonNull(detail, "detail");
  }

  /** Creates a failure at an unknown time. */
  public UnplannedFault(Kind kind, String process, String detail) {
    this(kind, process, detail, null, null);
  }

  /** Returns whether the failure may have happened between the two times. */
  public boolean overlaps(long afterMillis, long untilMillis) {
    return (startMillis == null || startMillis < untilMillis)
        && (endMillis == null || endMillis > afterMillis);
  }

  public String describeFault() {
    return process + " " + kind.description + (detail.isEmpty() ? "" : ": " + detail);
  }
}
