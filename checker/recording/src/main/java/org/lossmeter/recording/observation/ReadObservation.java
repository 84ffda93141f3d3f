package org.lossmeter.recording.observation;

import java.util.Objects;

/** A complete read of {@code node}. The role history covers it up to {@code endMillis}. */
public record ReadObservation(String node, long startMillis, long endMillis) {
  public ReadObservation {
    Objects.requireNonNull(node, "node");
  }
}
