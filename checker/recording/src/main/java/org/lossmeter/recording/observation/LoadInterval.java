package org.lossmeter.recording.observation;

import java.util.function.ToLongFunction;

/** The workers' counters at both ends of an interval. */
public record LoadInterval(LoadObservation start, LoadObservation end) {
  public long countIncrease(ToLongFunction<LoadObservation> counter) {
    return counter.applyAsLong(end) - counter.applyAsLong(start);
  }

  /** Returns the scheduled writes that {@code conditions} did not leave without an ack. */
  public long countExpectedAcks() {
    return countIncrease(LoadObservation::scheduled) - countIncrease(LoadObservation::stalled);
  }

  public long countAcks(String node) {
    return countIncrease(counters -> counters.countAcknowledgedBy(node));
  }

  /** Returns the milliseconds of the scheduled load that {@code node} did not acknowledge. */
  public long computeIdleMillis(String node) {
    return computeIdleMillis(countAcks(node));
  }

  /** Returns the milliseconds of the scheduled load that {@code ackCount} acks leave over. */
  public long computeIdleMillis(long ackCount) {
    long missingCount = countExpectedAcks() - ackCount;
    return countIncrease(LoadObservation::millis) * missingCount / Math.max(1, countExpectedAcks());
  }
}
