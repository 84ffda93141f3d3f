package org.lossmeter.rpc.call;

import java.util.concurrent.TimeUnit;

/**
 * Converts a client's monotonic time to its server's. The server reads its clock before the client
 * receives that reading, so the result is never later than the server's true time: a request
 * expires early rather than late, whatever the machines' wall clocks show.
 */
final class ServerClock {
  /** Limits the error from the clocks' different rates to a few milliseconds. */
  private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private boolean sampled;
  private long offsetNanos;
  private long sampleNanos;

  /** Keeps the recent reading that took the least time to arrive. */
  void recordReading(long serverNanos, long nowNanos) {
    if (!isKnown(nowNanos) || serverNanos - nowNanos >= offsetNanos) {
      sampled = true;
      offsetNanos = serverNanos - nowNanos;
      sampleNanos = nowNanos;
    }
  }

  boolean isKnown(long nowNanos) {
    return sampled && nowNanos - sampleNanos < MAX_AGE_NANOS;
  }

  long toServerNanos(long clientNanos) {
    return clientNanos + offsetNanos;
  }
}
