package org.lossmeter.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetransmissionsTest {
  /** With a doubling timeout of 200 ms, the mean delay is {@code 200 ms * p / (1 - 2p)}. */
  @ParameterizedTest
  @CsvSource({"0.01, 2.04, 200", "0.2, 66.7, 1400"})
  void drawsFollowTheBackoff(double share, double expectedMeanMillis, long expectedP99Millis) {
    SplittableRandom random = new SplittableRandom(1);
    long[] delays =
        LongStream.generate(() -> Retransmissions.drawDelayNanos(share, random))
            .limit(1_000_000)
            .toArray();

    assertThat(LongStream.of(delays).average().orElseThrow() / 1e6)
        .isCloseTo(expectedMeanMillis, withinPercentage(5));
    assertThat(LongStream.of(delays).filter(delay -> delay / 1e6 > expectedP99Millis).count())
        .isLessThanOrEqualTo(delays.length / 100);
  }
}
