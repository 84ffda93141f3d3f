package org.lossmeter.recording.observation;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A finished read of {@code node}. The role history covers it up to {@code endMillis}.
 *
 * @param startMillis a time before the read's cut marker was requested
 * @param name the name of its cut marker and of its rows in the recording; null for the final read.
 *     Every write up to the marker's {@code before} had its outcome when the read began
 * @param since the name of the previous round's read, if this read's rows cover only the writes
 *     after that read's marker
 * @param olderRowCount how many rows the node had of those up to the marker of {@code since} that
 *     were verified; null without {@code since}
 * @param logComplete whether the log that was read had to hold the rows of all the writes that this
 *     read covers; null for the final read, and in a recording of version 0.4.0
 */
public record ReadObservation(
    String node,
    long startMillis,
    long endMillis,
    @Nullable String name,
    @Nullable String since,
    @Nullable Long olderRowCount,
    @Nullable Boolean logComplete) {
  public ReadObservation {
    Objects.requireNonNull(node, "node");
  }

  /** Creates the observation of a read that says nothing about its log. */
  public ReadObservation(
      String node,
      long startMillis,
      long endMillis,
      @Nullable String name,
      @Nullable String since,
      @Nullable Long olderRowCount) {
    this(node, startMillis, endMillis, name, since, olderRowCount, null);
  }

  /** Creates the observation of the final read. */
  public ReadObservation(String node, long startMillis, long endMillis) {
    this(node, startMillis, endMillis, null, null);
  }

  /** Creates the observation of a read that counted no older rows. */
  public ReadObservation(
      String node,
      long startMillis,
      long endMillis,
      @Nullable String name,
      @Nullable String since) {
    this(node, startMillis, endMillis, name, since, null);
  }
}
