package org.lossmeter.recording.observation;

/** The workers' counters at both ends of an interval. */
public record LoadInterval(LoadObservation start, LoadObservation end) {
  /** Returns the milliseconds of the scheduled load that {@code node} did not acknowledge. */
  public long computeIdleMillis(String node) {
    long scheduled = end.scheduled() - start.scheduled() - (end.stalled() - start.stalled());
    long missing = scheduled - (end.countAcknowledgedBy(node) - start.countAcknowledgedBy(node));
    return (end.millis() - start.millis()) * missing / Math.max(1, scheduled);
  }
}
