package org.lossmeter.database.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ServerLoopTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  @Test
  void shouldCompleteAnFsyncDuringOneLongPassOverTheSockets() throws IOException {
    try (ServerLoop loop = new ServerLoop(/* groupCommitEnabled= */ true)) {
      AtomicBoolean completed = new AtomicBoolean();

      boolean completedDuringPass =
          loop.awaitCall(
              () -> {
                loop.createWorker("log-sync").submitTask(() -> {}, () -> completed.set(true));
                long startNanos = System.nanoTime();
                while (!completed.get() && System.nanoTime() - startNanos < TIMEOUT_NANOS) {
                  loop.runTask(() -> {});
                }
                return completed.get();
              });

      assertThat(completedDuringPass).isTrue();
    }
  }
}
