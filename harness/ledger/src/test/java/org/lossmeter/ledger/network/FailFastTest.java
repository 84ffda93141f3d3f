package org.lossmeter.ledger.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailFastTest {
  @Test
  void threadRunsNoTaskAfterItsFirstFailure() throws InterruptedException {
    List<String> events = new ArrayList<>();
    Thread thread =
        new Thread(
            () -> {
              FailFast.runTask(() -> events.add("earlier task"));
              FailFast.runTask(
                  () -> {
                    throw new IllegalStateException("failure");
                  });
              FailFast.runTask(() -> events.add("later task"));
            });
    thread.setUncaughtExceptionHandler((unused, failure) -> events.add(failure.getMessage()));

    thread.start();
    thread.join();
    FailFast.runTask(() -> events.add("task of another thread"));

    assertThat(events).containsExactly("earlier task", "failure", "task of another thread");
  }
}
