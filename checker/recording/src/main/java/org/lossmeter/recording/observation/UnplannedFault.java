package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;

/** A failure of {@code process} that no step caused. {@code detail} may be empty. */
public record UnplannedFault(Kind kind, String process, String detail) {
  public enum Kind {
    @JsonProperty("replication_down")
    REPLICATION_DOWN("did not replicate as configured before the fault"),
    @JsonProperty("exited")
    EXITED("exited without a fault step"),
    @JsonProperty("stopped")
    STOPPED("was stopped without a fault step"),
    @JsonProperty("agent_unreachable")
    AGENT_UNREACHABLE("is on a machine whose agent is unreachable");

    private final String description;

    Kind(String description) {
      this.description = description;
    }
  }

  public UnplannedFault {
    Objects.requireNonNull(kind, "kind");
    Objects.requireNonNull(detail, "detail");
  }

  public String describeFault() {
    return process + " " + kind.description + (detail.isEmpty() ? "" : ": " + detail);
  }
}
