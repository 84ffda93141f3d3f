package org.lossmeter.adapters.sql;

/** Counts the gaps in one worker's acks during which a server may have restarted. Thread-safe. */
final class AckGapCounter {
  private long lastAckNanos = System.nanoTime();
  private long gapCount;

  /** Returns the number of gaps so far, including one that this ack ends. */
  synchronized long recordAck() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastAckNanos > NodeTracker.CHECK_INTERVAL_NANOS) {
      gapCount++;
    }
    lastAckNanos = nowNanos;
    return gapCount;
  }
}
