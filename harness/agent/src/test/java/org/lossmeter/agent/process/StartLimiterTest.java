package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StartLimiterTest {
  private final StartLimiter limiter = new StartLimiter(1);

  @Test
  void launchesNextProcessOnlyAfterPreviousStartHasEnded() throws Exception {
    CompletableFuture<Void> firstReady = new CompletableFuture<>();
    limiter.runStart(() -> firstReady);
    FutureTask<Boolean> second =
        new FutureTask<>(
            () -> {
              limiter.runStart(CompletableFuture::new);
              return firstReady.isDone();
            });
    Thread thread = new Thread(second);
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }

    firstReady.completeExceptionally(new IOException("exited before it was ready"));

    assertThat(second.get()).isTrue();
  }

  @Test
  void releasesPermitAfterFailedLaunch() {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(
              () ->
                  limiter.runStart(
                      () -> {
                        throw new IOException("no such program");
                      }))
          .hasMessage("no such program");
    }
  }
}
