package org.lossmeter.network;

import java.util.Objects;
import java.util.SplittableRandom;

/** Derives reproducible random streams from a trial's seed. */
public final class ProcessRandom {
  private ProcessRandom() {}

  /** Returns a generator that differs for each {@code processName} and {@code purpose}. */
  public static SplittableRandom createGenerator(long seed, String processName, String purpose) {
    return new SplittableRandom(
        new SplittableRandom(seed).nextLong() ^ Objects.hash(processName, purpose));
  }
}
