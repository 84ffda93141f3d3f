package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private final RateLimiter limiter = new RateLimiter(0);

  @Test
  void delaysOnlyThePermitsAfterTheBurst() {
    assertThat(reservePermits(20, Duration.ZERO)).containsOnly(Duration.ZERO);
    assertThat(reservePermits(2, Duration.ZERO))
        .containsExactly(Duration.ofMillis(25), Duration.ofMillis(50));
    assertThat(reservePermits(1, Duration.ofMillis(60))).containsExactly(Duration.ofMillis(15));
  }

  @Test
  void idleTimeRestoresOneBurst() {
    reservePermits(1_000, Duration.ZERO);

    assertThat(reservePermits(20, Duration.ofHours(1))).containsOnly(Duration.ZERO);
    assertThat(reservePermits(1, Duration.ofHours(1))).containsExactly(Duration.ofMillis(25));
  }

  private List<Duration> reservePermits(int count, Duration now) {
    return Stream.generate(() -> Duration.ofNanos(limiter.reservePermit(now.toNanos())))
        .limit(count)
        .toList();
  }
}
