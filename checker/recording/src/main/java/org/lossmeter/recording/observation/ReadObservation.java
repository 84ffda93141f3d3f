package org.lossmeter.recording.observation;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A finished read of {@code node}. The role history covers it up to {@code endMillis}.
 *
 * @param startMillis a time before the read's cut marker was requested
 * @param name the name of its cut marker and of its rows in the recording; null for the final read.
 *     Every write up to the marker's {@code before} had its outcome when the read began
 * @param since the name of the read from whose cursor this one started, so that it saw only writes
 *     after that read's marker; null if it read every row
 */
public record ReadObservation(
    String node, long startMillis, long endMillis, @Nullable String name, @Nullable String since) {
  public ReadObservation {
    Objects.requireNonNull(node, "node");
  }

  /** Creates the observation of the final read. */
  public ReadObservation(String node, long startMillis, long endMillis) {
    this(node, startMillis, endMillis, null, null);
  }
}
