package org.lossmeter.ledger.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketNetworkTest {
  @ParameterizedTest
  @CsvSource({"0, 100", "3, 97", "50, 50", "51, 149", "99, 101", "-3, 103", "1800000000007, 93"})
  void schedulesTheNextMultipleAtLeastHalfAnIntervalAhead(long epochMillis, long expectedMillis) {
    assertThat(SocketNetwork.computeTickDelayNanos(100_000_000, Instant.ofEpochMilli(epochMillis)))
        .isEqualTo(TimeUnit.MILLISECONDS.toNanos(expectedMillis));
  }
}
