package org.lossmeter.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PollingTest {
  @Test
  void repeatsTheCheckUntilItIsMet() {
    AtomicInteger checkCount = new AtomicInteger();

    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> checkCount.incrementAndGet() == 3))
        .isTrue();
  }

  @Test
  void timeoutNamesTheCondition() {
    assertThatIOException()
        .isThrownBy(
            () ->
                Polling.awaitCondition(
                    "the replica", Duration.ofMillis(5), IOException::new, () -> false))
        .withMessage("timed out after 5ms waiting for the replica");
  }

  @Test
  void interruptEndsTheWaitAndStaysSet() {
    AtomicInteger checkCount = new AtomicInteger();
    Thread.currentThread().interrupt();

    boolean met = Polling.waitUntil(Duration.ofMinutes(1), () -> checkCount.incrementAndGet() == 2);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(met).isFalse();
  }
}
