package org.lossmeter.load;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The percentiles of a latency distribution. */
public record LatencySummary(
    long count, long p50Micros, long p99Micros, long p999Micros, long maxMicros) {
  /** Returns null if {@code micros} is empty. */
  public static @Nullable LatencySummary of(Histogram micros) {
    return micros.getTotalCount() == 0
        ? null
        : new LatencySummary(
            micros.getTotalCount(),
            micros.getValueAtPercentile(50),
            micros.getValueAtPercentile(99),
            micros.getValueAtPercentile(99.9),
            micros.getMaxValue());
  }
}
