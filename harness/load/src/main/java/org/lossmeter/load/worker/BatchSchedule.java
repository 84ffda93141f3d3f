package org.lossmeter.load.worker;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Decides at which ticks a worker ends a ledger batch; see journal/ack-to-commit.md. */
final class BatchSchedule {
  /** Reservations must be extended without acks too. This is a quarter of the shortest one. */
  private static final long MAX_MICROS_WITHOUT_OUTCOMES = 50_000;

  private final long intervalMicros;
  private final boolean followsBursts;

  private long deadlineMicros;
  private long batchStartMicros;
  private long batchStartOutcomeCount;
  private long previousOutcomeCount;
  private long previousTickMicros;

  /**
   * No outcome waits longer than {@code batchInterval} for the end of its batch.
   *
   * @param groupCommitInterval the time between the primary's bursts of acks, or zero
   */
  BatchSchedule(Duration batchInterval, Duration groupCommitInterval) {
    intervalMicros = TimeUnit.MICROSECONDS.convert(batchInterval);
    followsBursts = groupCommitInterval.compareTo(batchInterval) > 0;
  }

  /** Returns whether a batch ends at this tick. {@code outcomeCount} is cumulative. */
  boolean handleTick(long nowMicros, long outcomeCount) {
    boolean burstEnded = false;
    if (followsBursts && outcomeCount > batchStartOutcomeCount) {
      if (previousOutcomeCount == batchStartOutcomeCount) {
        // A worker that is short of CPU finds acks at every tick, so it sees no end of the burst.
        // The first ack may have been in its socket since the previous tick.
        deadlineMicros = Math.min(deadlineMicros, previousTickMicros + intervalMicros / 2);
      }
      // The minimum length bounds the batch rate if acks arrive with irregular gaps.
      burstEnded =
          outcomeCount == previousOutcomeCount
              && nowMicros - batchStartMicros >= intervalMicros / 2;
    }
    previousOutcomeCount = outcomeCount;
    previousTickMicros = nowMicros;
    if (!burstEnded && nowMicros < deadlineMicros) {
      return false;
    }
    batchStartMicros = nowMicros;
    batchStartOutcomeCount = outcomeCount;
    // Either rule makes the workers end their batches together, so they share the ledger's fsyncs.
    deadlineMicros =
        followsBursts
            ? nowMicros + Math.max(MAX_MICROS_WITHOUT_OUTCOMES, intervalMicros)
            : (nowMicros / intervalMicros + 1) * intervalMicros;
    return true;
  }
}
