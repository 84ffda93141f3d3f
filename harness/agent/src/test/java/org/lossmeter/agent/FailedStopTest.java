package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lossmeter.agent.fault.FaultApplier;
import org.lossmeter.agent.fault.LinkFaults;
import org.lossmeter.agent.fault.PowerCuts;
import org.lossmeter.agent.network.NetworkBackend;
import org.lossmeter.agent.network.ProxyBackend;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.LedgerHosts;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.agent.process.OrphanWatchdog;
import org.lossmeter.agent.process.ProcessFiles;
import org.lossmeter.agent.process.ProcessLauncher;
import org.lossmeter.control.BoundStep;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.AttemptPlan;

class FailedStopTest extends AgentFixture {
  @Test
  void revertContinuesTheTargetsOfAPowerCutThatFailedAfterItsSignal() throws IOException {
    NetworkBackend failingFilter =
        (NetworkBackend)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {NetworkBackend.class},
                (proxy, method, arguments) ->
                    method.getName().equals("dropPackets")
                        ? Optional.of(CompletableFuture.failedFuture(new IOException("nft failed")))
                        : null);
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
              exited -> {},
              () -> {});
      Incarnation incarnation = server.startProcess().orElseThrow();
      waitUntil(() -> incarnation.sampleHandles().size() == 2);
      FaultApplier faults =
          new FaultApplier(
              Map.of(SHELL, server),
              new LinkFaults(LinkTable::new),
              new PowerCuts(plan, failingFilter, directory),
              new FakeAdapter(),
              null,
              Duration.ZERO,
              1);
      BoundStep cut =
          new BoundStep("cut", STOP, List.of(SHELL), List.of()).withPowerRemoval(Map.of());
      assertThatThrownBy(() -> faults.applyStep(cut)).hasMessageContaining("nft failed");
      waitUntil(incarnation::isStopped);

      faults.revertSteps("cut");

      assertThat(incarnation.isStopped()).isFalse();
      server.retireProcess();
      server.awaitExit().join();
    }
  }
}
