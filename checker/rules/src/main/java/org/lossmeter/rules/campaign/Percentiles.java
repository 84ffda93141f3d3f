package org.lossmeter.rules.campaign;

/** Percentiles by the nearest-rank method. */
public final class Percentiles {
  private Percentiles() {}

  /** {@code sorted} is ascending and not empty, and {@code percent} is from 1 to 100. */
  public static long getPercentile(long[] sorted, int percent) {
    return sorted[(int) ((sorted.length * (long) percent - 1) / 100)];
  }
}
