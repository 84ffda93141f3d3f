package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;

/** The operation whose failure ended the rounds. It was retried between the two times. */
public record RoundsFailure(Kind kind, long startMillis, long endMillis) {
  public enum Kind {
    /** The workers took no checkpoint, so the read of the round never reached the database. */
    @JsonProperty("checkpoint")
    CHECKPOINT,
    /** The round had no single primary to read. */
    @JsonProperty("no_single_primary")
    NO_SINGLE_PRIMARY,
    @JsonProperty("read")
    READ,
    @JsonProperty("restore")
    RESTORE,
    /** Replication was down after a successful restore. */
    @JsonProperty("replication")
    REPLICATION
  }

  public RoundsFailure {
    Objects.requireNonNull(kind, "kind");
  }
}
