package org.lossmeter.controller.round;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Objects;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.observation.ReadObservation;

/** A read under load, whose rows are committed in the ledger. */
public record RoundRead(ReadObservation observation, StoredRows rows) {
  @JsonIgnore
  public String getName() {
    return Objects.requireNonNull(observation.name());
  }

  /** Returns a lower limit of the loss that the {@code reads} of one round found. */
  static LossBounds findHighestLoss(List<RoundRead> reads) {
    return reads.stream()
        .map(read -> read.rows.loss())
        .reduce(LossBounds.ZERO, LossBounds::mergeMaximum);
  }
}
