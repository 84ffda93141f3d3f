package org.lossmeter.load.worker;

/**
 * How many writes a connection may have in flight before it takes no further write that saturates
 * the primary. The limit follows the latency, so that the queue never runs dry and no write times
 * out in it. Not thread-safe.
 */
final class SaturationWindow {
  /** One write commits while the next one waits. */
  private static final int MIN_SIZE = 2;

  /** The queueing delay that the window aims for. */
  private static final long TARGET_DELAY_MICROS = 50_000;

  private int size = MIN_SIZE;
  private long minLatencyMicros = Long.MAX_VALUE;

  boolean hasRoom(int inFlightCount) {
    return inFlightCount < size;
  }

  /**
   * {@code inFlightCount} includes the acknowledged write. A mostly unused window does not grow.
   */
  void recordAck(long latencyMicros, int inFlightCount) {
    minLatencyMicros = Math.min(minLatencyMicros, latencyMicros);
    if (latencyMicros - minLatencyMicros > TARGET_DELAY_MICROS) {
      size = Math.max(MIN_SIZE, size - 1);
    } else if (2 * inFlightCount >= size) {
      size++;
    }
  }
}
