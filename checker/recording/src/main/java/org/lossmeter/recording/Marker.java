package org.lossmeter.recording;

/**
 * Brackets a fault step in one client's sequence numbers.
 *
 * @param before the last sequence number sent before the injection began, or 0
 * @param after the last sequence number sent when the client learned that the injection was
 *     confirmed
 */
public record Marker(int clientId, String step, long before, long after) {
  /** The step whose {@code before} marker is offset 0 of a loss window. */
  public static final String REFERENCE_STEP = "fault";

  /** Marks the start of the interval before a fault in which the load must be acknowledged. */
  public static final String WINDOW_STEP = "lossmeter:window";

  public Marker {
    if (before < 0 || after < before) {
      throw new IllegalArgumentException(
          "marker of clientId "
              + clientId
              + " needs 0 <= before <= after: before="
              + before
              + ", after="
              + after);
    }
  }
}
