package org.lossmeter.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ProgressTimeoutTest {
  private static final Duration TIMEOUT = Duration.ofMillis(20);
  private final CompletableFuture<String> result = new CompletableFuture<>();

  @Test
  void waitsBeyondTheTimeoutWhileTheCounterGrows() throws Exception {
    AtomicLong count = new AtomicLong();
    Supplier<CompletableFuture<Long>> counter =
        () -> {
          if (count.incrementAndGet() == 100) {
            result.complete("rows");
          }
          return CompletableFuture.completedFuture(count.get());
        };
    assertThat(ProgressTimeout.awaitResult(result, counter, TIMEOUT)).isEqualTo("rows");
  }

  @Test
  void failsIfTheCounterIsConstantOrSilent() {
    for (CompletableFuture<Long> reply :
        List.of(CompletableFuture.completedFuture(7L), new CompletableFuture<Long>())) {
      assertThatThrownBy(() -> ProgressTimeout.awaitResult(result, () -> reply, TIMEOUT))
          .hasMessage("no progress within 20ms");
    }
  }
}
