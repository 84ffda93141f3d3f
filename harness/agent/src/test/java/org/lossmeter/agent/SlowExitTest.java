package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.lossmeter.agent.fault.FaultApplier;
import org.lossmeter.agent.fault.LinkFaults;
import org.lossmeter.agent.fault.PowerCuts;
import org.lossmeter.agent.network.ProxyBackend;
import org.lossmeter.agent.process.LedgerHosts;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.agent.process.OrphanWatchdog;
import org.lossmeter.agent.process.ProcessFiles;
import org.lossmeter.agent.process.ProcessLauncher;
import org.lossmeter.control.BoundStep;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.AttemptPlan;

class SlowExitTest extends AgentFixture {
  @Test
  void killDiscardsDelayedBytesBeforeTheServerHasExited() throws IOException {
    CompletableFuture<Object> discardedSender = new CompletableFuture<>();
    LinkControl links =
        (LinkControl)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LinkControl.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("discardFrom")) {
                    discardedSender.complete(arguments[0]);
                  }
                  return CompletableFuture.completedFuture(null);
                });
    AttemptPlan plan = LoopbackPlans.createPlan(SETTINGS);
    AgentOptions options = createOptions(AgentOptions.LOOPBACK_HOST, null);
    try (OrphanWatchdog watchdog = new OrphanWatchdog(directory.resolve("processes"))) {
      ManagedProcess server =
          new ManagedProcess(
              new ProcessLauncher(
                  plan,
                  plan.getProcess(SHELL),
                  new ProcessFiles(directory.resolve("data"), directory.resolve("runtime")),
                  options,
                  new FakeAdapter(),
                  new ProxyBackend(options, group.next()),
                  watchdog,
                  new LedgerHosts(watchdog)),
              incarnation -> {},
              // The exit lasts until the discard, or until the timeout without one.
              exited -> discardedSender.completeOnTimeout("nobody", 20, TimeUnit.SECONDS).join(),
              () -> {});
      server.startProcess();

      new FaultApplier(
              Map.of(SHELL, server),
              new LinkFaults(() -> links),
              new PowerCuts(plan, new ProxyBackend(options, group.next()), directory),
              new FakeAdapter(),
              null,
              Duration.ZERO,
              1)
          .applyStep(new BoundStep("kill", KILL, List.of(SHELL), List.of()));
    }

    assertThat(discardedSender).isCompletedWithValue(SHELL);
  }
}
