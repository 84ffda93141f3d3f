package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.commons.rng.simple.RandomSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZipfSamplerTest {
  private static final int SAMPLE_COUNT = 10_000_000;

  @ParameterizedTest
  @CsvSource({"1, 1", "17, 0", "200, 0.99", "100, 2", "100000, 0.8"})
  void frequenciesPassAChiSquareTest(int rankCount, double skew) {
    int[] counts = new int[rankCount];
    new ZipfSampler(RandomSource.XO_SHI_RO_256_PP.create(1L), rankCount, skew)
        .samples(SAMPLE_COUNT)
        .forEach(rank -> counts[rank - 1]++);

    double totalWeight =
        IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -skew)).sum();
    double chiSquare = 0;
    for (int rank = 1; rank <= rankCount; rank++) {
      double expectedCount = SAMPLE_COUNT * Math.pow(rank, -skew) / totalWeight;
      chiSquare += Math.pow(counts[rank - 1] - expectedCount, 2) / expectedCount;
    }
    assertThat(chiSquare).isLessThan(rankCount + 4 * Math.sqrt(2.0 * rankCount));
  }
}
