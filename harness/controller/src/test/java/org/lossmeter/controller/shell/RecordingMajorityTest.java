package org.lossmeter.controller.shell;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.Credentials;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.rpc.RpcServer;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

class RecordingMajorityTest {
  private static final String HOST = "127.0.0.1";

  private final EventLoopGroup group = EventLoops.createGroup(1, "test-agents");
  @TempDir Path directory;

  @AfterEach
  void stopAgents() {
    EventLoops.shutDownGroup(group);
  }

  /** Four agents host 2 + 1 + 1 + 1 ledger nodes, and the last two fail every call. */
  @Test
  void recordingNeedsOnlyTheMachinesOfAMajorityOfTheLedgerNodes() throws Exception {
    AtomicInteger commitCount = new AtomicInteger();
    Endpoint shared = startAgent(commitCount, true);
    List<Endpoint> agentByNode =
        List.of(
            shared,
            shared,
            startAgent(commitCount, true),
            startAgent(commitCount, false),
            startAgent(commitCount, false));
    AttemptPlan local =
        LoopbackPlans.createPlan(SettingsLoader.load(null, List.of("ledger.nodes=5"), 2));
    AttemptPlan plan =
        local.withProcesses(
            local.getProcesses(Role.LEDGER).stream()
                .map(
                    node ->
                        new ProcessPlan(
                            node.name(),
                            node.role(),
                            node.number(),
                            agentByNode.get(node.number() - 1),
                            node.address()))
                .toList());
    Credentials credentials = Credentials.load(null);
    StoredRecording recording =
        new StoredRecording(
            () -> plan, agent -> new AgentClient(agent, credentials, group), null, null, directory);

    recording.commitRecording("checksums").get(60, TimeUnit.SECONDS);

    assertThat(commitCount).hasValue(2);
  }

  private Endpoint startAgent(AtomicInteger commitCount, boolean writable) throws IOException {
    AgentApi service =
        (AgentApi)
            Proxy.newProxyInstance(
                AgentApi.class.getClassLoader(),
                new Class<?>[] {AgentApi.class},
                (proxy, method, arguments) ->
                    writable
                        ? CompletableFuture.completedFuture(commitCount.incrementAndGet())
                            .thenRun(() -> {})
                        : CompletableFuture.failedFuture(
                            new IOException("No space left on device")));
    Credentials credentials = Credentials.load(null);
    return new Endpoint(
        HOST,
        RpcServer.start(
                group,
                HOST,
                0,
                credentials.handshake(),
                credentials.serverContext(),
                AgentApi.class,
                service)
            .getPort());
  }
}
