package org.lossmeter.controller.round;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Objects;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.recording.observation.ReadObservation;

/** A read under load, whose rows are committed in the ledger. */
public record RoundRead(ReadObservation observation, StoredRows rows) {
  @JsonIgnore
  public String getName() {
    return Objects.requireNonNull(observation.name());
  }
}
