package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;

/**
 * Something that the restore after round {@code round} found on {@code node}, or did to it.
 *
 * @param rowCount the number of rows concerned; 0 if unknown
 * @param detail a phrase for the user, such as the node's position; no rule reads it
 */
public record RestoreObservation(int round, String node, Kind kind, long rowCount, String detail) {
  /** Damage, which the restore reports before it changes the node, or a repair. */
  public enum Kind {
    /** The node lacks rows that its own replication position includes. */
    @JsonProperty("missing_rows")
    MISSING_ROWS,
    /** The node does not start on its own files, so it returns none of its rows. */
    @JsonProperty("unreadable")
    UNREADABLE,
    /** The node's log or position was changed so that it can follow the primary. */
    @JsonProperty("rewound")
    REWOUND,
    /** Single rows were copied from the primary or deleted, outside replication. */
    @JsonProperty("rows_corrected")
    ROWS_CORRECTED,
    /** The node's data was discarded for a full copy of the primary. */
    @JsonProperty("rebuilt")
    REBUILT,
    /** The failover tool's stored state was changed so that it names the node as the primary. */
    @JsonProperty("manager_corrected")
    MANAGER_CORRECTED;

    public boolean isDamage() {
      return this == MISSING_ROWS || this == UNREADABLE;
    }
  }

  public RestoreObservation {
    Objects.requireNonNull(node, "node");
    Objects.requireNonNull(kind, "kind");
    Objects.requireNonNull(detail, "detail");
  }
}
