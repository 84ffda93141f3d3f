package org.lossmeter.controller.round;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Objects;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.recording.observation.ReadObservation;

/**
 * A read under load, whose rows are committed in the ledger.
 *
 * @param checkpoints the workers' stream positions up to which its writes have their outcomes
 * @param reservations the positions up to which each write that it can have returned is reserved;
 *     empty if a worker did not report its own
 */
public record RoundRead(
    ReadObservation observation,
    StoredRows rows,
    List<Checkpoint> checkpoints,
    List<Checkpoint> reservations) {
  @JsonIgnore
  public String getName() {
    return Objects.requireNonNull(observation.name());
  }
}
