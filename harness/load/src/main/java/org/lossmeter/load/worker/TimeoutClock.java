package org.lossmeter.load.worker;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures {@code load.timeout} in the time during which the worker ran. While the worker is
 * stopped or starved, its writes are not transmitted and its link emulation delivers no reply, so
 * that time says nothing about the database.
 */
final class TimeoutClock {
  /** The part of an interval between two ticks that exceeds this is a pause. */
  private static final long MAX_TICK_MICROS = 50_000;

  private record Pause(long startMicros, long lengthMicros) {}

  private final long timeoutMicros;
  private final Deque<Pause> recentPauses = new ArrayDeque<>();
  private long recentPauseMicros;
  private long totalPauseMicros;
  private long lastTickMicros;

  TimeoutClock(long timeoutMicros) {
    this.timeoutMicros = timeoutMicros;
  }

  void recordTick(long nowMicros) {
    long pauseMicros = nowMicros - lastTickMicros - MAX_TICK_MICROS;
    if (pauseMicros > 0) {
      recentPauses.add(new Pause(nowMicros - pauseMicros, pauseMicros));
      recentPauseMicros += pauseMicros;
      totalPauseMicros += pauseMicros;
    }
    lastTickMicros = nowMicros;
    while (!recentPauses.isEmpty()
        && recentPauses.element().startMicros() < getOldestAllowedMicros()) {
      recentPauseMicros -= recentPauses.remove().lengthMicros();
    }
  }

  /** Returns the time of the last tick, without any pause. */
  long getRunningMicros() {
    return lastTickMicros - totalPauseMicros;
  }

  /** Returns the send time before which a write had timed out at the last tick. */
  long getOldestAllowedMicros() {
    return lastTickMicros - timeoutMicros - recentPauseMicros;
  }
}
