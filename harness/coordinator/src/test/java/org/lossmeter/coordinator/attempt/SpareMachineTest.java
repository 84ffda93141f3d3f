package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Credentials;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.control.Phase;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.FleetOptions;
import org.lossmeter.network.EventLoops;
import org.lossmeter.rpc.RpcServer;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;

/** The machine of {@code ledger-1} is lost. One scripted agent runs the rest, and one is spare. */
class SpareMachineTest {
  private static final String LOST_NODE = "ledger-1";

  @TempDir Path directory;
  private final EventLoopGroup group = EventLoops.createGroup(1, "scripted-agents");
  private final List<RpcServer> servers = new ArrayList<>();
  private Endpoint survivor;
  private Endpoint spare;
  private Fleet fleet;
  private AttemptAgents agents;
  private AttemptSupervisor supervisor;
  private LedgerReplacer replacer;
  private Duration elapsed = Duration.ZERO;

  private volatile boolean prepared;
  private volatile boolean failNextPreparation;
  private volatile boolean othersInService = true;

  @BeforeEach
  void startAgents() throws IOException {
    Credentials.generate(directory.resolve("credentials"));
    survivor = startAgent();
    spare = startAgent();
    fleet =
        Fleet.open(
            new FleetOptions(List.of(survivor, spare), directory.resolve("credentials"), null),
            directory,
            line -> {});
    fleet.claimAgents("run");
    AttemptPlan separate = AttemptPollTest.createPlan();
    AttemptPlan plan =
        separate.withProcesses(
            separate.processes().stream()
                .map(
                    process ->
                        process.name().equals(LOST_NODE)
                            ? process
                            : new ProcessPlan(
                                process.name(),
                                process.role(),
                                process.number(),
                                survivor,
                                process.address()))
                .toList());
    agents = new AttemptAgents(fleet, plan.attemptId(), plan.getAgents());
    supervisor = new AttemptSupervisor(plan);
    replacer =
        new LedgerReplacer(
            new AttemptContext(
                fleet, LocalConfiguration.load(null), new Cancellation(), line -> {}),
            agents,
            supervisor,
            directory);
    assertThat(pollOnce()).isEmpty();
  }

  @AfterEach
  void stopAgents() throws IOException {
    fleet.close();
    servers.forEach(RpcServer::close);
    EventLoops.shutDownGroup(group);
  }

  @Test
  void replacesNoNodeWhileAnotherOneRecovers() throws IOException {
    othersInService = false;
    assertThat(pollOnce()).isEmpty();
    assertThat(agents.getAgents()).doesNotContain(spare);

    othersInService = true;
    awaitReplacement();
  }

  /** The spare's backoff takes 12 s. */
  @Test
  @Tag("extended")
  void spareIsTriedAgainAfterAFailedReply() throws IOException {
    failNextPreparation = true;
    assertThat(pollOnce()).isEmpty();
    assertThat(agents.getAgents()).doesNotContain(spare);

    awaitReplacement();
  }

  private void awaitReplacement() {
    await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> pollOnce().isPresent());
    assertThat(supervisor.getPlan().getProcess(LOST_NODE).agent()).isEqualTo(spare);
    assertThat(agents.getAgents()).contains(spare);
  }

  private Optional<ProcessPlan> pollOnce() throws IOException {
    elapsed = elapsed.plusSeconds(10);
    List<ProcessStatus> processes =
        supervisor.getPlan().processes().stream()
            .filter(process -> process.agent().equals(survivor))
            .map(
                process ->
                    new ProcessStatus(
                        process.name(),
                        process.role(),
                        1,
                        process.address(),
                        "",
                        1,
                        true,
                        true,
                        Map.of(),
                        0,
                        0,
                        0))
            .toList();
    AttemptStatus status =
        new AttemptStatus(true, null, processes, null, Set.of(), 0, 0, true, List.of(), 0);
    return replacer.replaceLostNode(
        new AttemptPoll(supervisor.getPlan(), Phase.LOAD, Map.of(survivor, status), Set.of()),
        elapsed);
  }

  private Endpoint startAgent() throws IOException {
    Credentials credentials = Credentials.load(directory.resolve("credentials"));
    AgentApi api =
        (AgentApi)
            Proxy.newProxyInstance(
                AgentApi.class.getClassLoader(),
                new Class<?>[] {AgentApi.class},
                (proxy, method, arguments) ->
                    CompletableFuture.supplyAsync(() -> serveCall(method.getName(), arguments)));
    RpcServer server =
        RpcServer.start(
            group,
            "127.0.0.1",
            0,
            credentials.handshake(),
            credentials.serverContext(),
            AgentApi.class,
            api);
    servers.add(server);
    return new Endpoint("127.0.0.1", server.getPort());
  }

  private Object serveCall(String methodName, Object[] arguments) {
    return switch (methodName) {
      case "getMachine" -> new MachineInfo(8, 32L << 30, 500L << 30, BuildInfo.getVersion(), 0);
      case "prepareAttempt" -> prepareAttempt();
      case "listAttempts" ->
          prepared
              ? List.of(
                  new AttemptListing(
                      supervisor.getPlan().attemptId(), null, true, null, false, null))
              : List.of();
      case "deleteAttempt" -> {
        prepared = false;
        yield null;
      }
      // The lost node may still run, and would then complete a majority.
      case "probeLedgerMajority" ->
          othersInService || !List.of(arguments).contains(List.of(LOST_NODE));
      default -> null;
    };
  }

  /** A failure leaves the attempt on the agent, as a reply that comes too late does. */
  private List<Endpoint> prepareAttempt() {
    boolean refused = prepared || failNextPreparation;
    prepared = true;
    failNextPreparation = false;
    if (refused) {
      throw new IllegalStateException("the attempt ID is in use");
    }
    return List.of(new Endpoint("127.0.0.1", 1));
  }
}
