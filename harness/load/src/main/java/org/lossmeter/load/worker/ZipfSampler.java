package org.lossmeter.load.worker;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;

/**
 * Draws ranks from 1 to {@code rankCount} with Zipf's distribution, by rejection under a step
 * function of a few hundred buckets. The library's sampler makes native calls for each rank, and an
 * alias table of all ranks does not stay in the CPU's cache. Not thread-safe.
 */
final class ZipfSampler implements DiscreteSampler {
  /** A bucket's last rank exceeds its first by at most the first divided by this. */
  private static final int WIDTH_DIVISOR = 16;

  private final UniformRandomProvider random;
  private final double skew;
  private final long[] bucketStarts;
  private final DiscreteSampler bucketSampler;
  private final double minAcceptance;

  ZipfSampler(UniformRandomProvider random, int rankCount, double skew) {
    long[] starts =
        LongStream.concat(
                LongStream.iterate(
                    1, start -> start <= rankCount, start -> start + 1 + start / WIDTH_DIVISOR),
                LongStream.of(rankCount + 1L))
            .toArray();
    double[] weights =
        IntStream.range(0, starts.length - 1)
            .mapToDouble(
                index ->
                    (starts[index + 1] - starts[index]) * Math.pow((double) starts[index], -skew))
            .toArray();
    this.random = random;
    this.skew = skew;
    this.bucketStarts = starts;
    this.bucketSampler = AliasMethodDiscreteSampler.of(random, weights);
    this.minAcceptance = Math.pow(WIDTH_DIVISOR / (WIDTH_DIVISOR + 1.0), skew);
  }

  @Override
  public int sample() {
    while (true) {
      int bucket = bucketSampler.sample();
      long start = bucketStarts[bucket];
      int rank = (int) start + random.nextInt((int) (bucketStarts[bucket + 1] - start));
      double threshold = random.nextDouble();
      if (threshold < minAcceptance || threshold < Math.pow((double) start / rank, skew)) {
        return rank;
      }
    }
  }
}
