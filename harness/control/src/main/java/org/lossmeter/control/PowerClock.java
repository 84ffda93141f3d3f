package org.lossmeter.control;

/**
 * A reading of the clock by which a machine schedules power cuts.
 *
 * @param bootId equal for agents that share the clock
 * @param nanos the monotonic time
 * @param epochNanos the wall clock at {@code nanos}
 * @param lastCutNanos the monotonic time at which the attempt's latest cut took effect, or 0
 */
public record PowerClock(String bootId, long nanos, long epochNanos, long lastCutNanos) {
  public long computeLastCutEpochNanos() {
    return epochNanos - (nanos - lastCutNanos);
  }
}
