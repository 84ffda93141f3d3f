package org.lossmeter.controller.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerThreadTest {
  private final ControllerThread thread = new ControllerThread();

  interface Port {
    CompletableFuture<String> sendRequest();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversRepliesAndFailuresOnTheControllerThread(boolean failing) {
    CompletableFuture<String> reply = new CompletableFuture<>();
    Port port = thread.confineReplies(Port.class, () -> reply);
    CompletableFuture<Thread> receiver = new CompletableFuture<>();
    port.sendRequest().whenComplete((value, failure) -> receiver.complete(Thread.currentThread()));

    if (failing) {
      reply.completeExceptionally(new IOException("connection reset"));
    } else {
      reply.complete("reply");
    }

    assertThat(receiver.join())
        .isSameAs(CompletableFuture.supplyAsync(Thread::currentThread, thread).join());
  }

  @Test
  void returnsAnExceptionOfThePortAsFailedFuture() {
    Port port =
        thread.confineReplies(
            Port.class,
            () -> {
              throw new IllegalStateException("closed");
            });

    CompletableFuture<String> reply = port.sendRequest();

    assertThatThrownBy(reply::join).hasRootCauseMessage("closed");
  }
}
