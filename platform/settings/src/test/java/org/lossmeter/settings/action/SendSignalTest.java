package org.lossmeter.settings.action;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lossmeter.settings.Signal;

class SendSignalTest {
  @Test
  void killDiscardsDelayedBytesWithoutWaitingForTheExit() {
    List<String> calls = new ArrayList<>();
    CompletableFuture<Void> exit = new CompletableFuture<>();
    StepDriver driver =
        (StepDriver)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StepDriver.class},
                (proxy, method, arguments) -> {
                  calls.add(method.getName());
                  return method.getName().equals("applyOnAgents")
                      ? exit
                      : CompletableFuture.completedFuture(null);
                });

    CompletableFuture<Void> step =
        new ProcessActions.SendSignal(Signal.KILL, true).injectFault(driver);

    assertThat(calls).containsExactly("applyOnAgents", "discardRemoteBytes");
    assertThat(step).isNotDone();

    exit.complete(null);

    assertThat(calls).containsExactly("applyOnAgents", "discardRemoteBytes", "discardHeldBytes");
    assertThat(step).isCompleted();
  }
}
