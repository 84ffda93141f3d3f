package org.lossmeter.common;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** The time that TCP needs to get a packet over a lossy link, with Linux's exponential backoff. */
public final class Retransmissions {
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  /** Linux then retransmits every two minutes. */
  private static final int MAX_LOSS_COUNT = 10;

  private Retransmissions() {}

  public static long drawDelayNanos(double lossShare, RandomGenerator random) {
    int lossCount = 0;
    while (lossShare > 0 && lossCount < MAX_LOSS_COUNT && random.nextDouble() < lossShare) {
      lossCount++;
    }
    return MIN_TIMEOUT_NANOS * ((1L << lossCount) - 1);
  }
}
