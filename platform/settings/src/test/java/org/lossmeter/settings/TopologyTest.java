package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.settings.topology.Link;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

class TopologyTest {
  private static final ProcessSpec STORE = ProcessSpec.of(Role.FAILOVER_MANAGER, 1, "store");

  @Test
  void acceptsTwoToSevenNodes() {
    assertThat(
            loadOverrides("database.nodes=2", "fault.type=none")
                .describeTopology()
                .clientEndpoints())
        .containsExactly("database-1", "database-2");
    assertThat(loadOverrides("database.nodes=7").indexProcesses().get("failover-manager").links())
        .hasSize(7);
    assertRefused(() -> loadOverrides("database.nodes=1"), "database.nodes", "2 to 7");
    assertRefused(() -> loadOverrides("database.nodes=8"), "database.nodes", "2 to 7");
  }

  @Test
  void attachedClusterMustHaveTheConfiguredSize() {
    AttachedCluster pair =
        new AttachedCluster(
            List.of(new Endpoint("a", 1), new Endpoint("b", 1)),
            null,
            null,
            Map.of(),
            null,
            null,
            null);
    LocalConfiguration configuration =
        new LocalConfiguration(
            Map.of(),
            Map.of(),
            Map.of("pair", pair),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of());
    assertThat(
            configuration.findCluster(
                loadOverrides("database.cluster=pair", "fault.type=none", "database.nodes=2")))
        .contains(pair);
    assertRefused(
        () -> configuration.findCluster(loadOverrides("database.cluster=pair", "fault.type=none")),
        "database.nodes is 3",
        "expected 2");
  }

  @Test
  void adapterDefinesManagersAndTheirDefaults() {
    FailoverSettings failover = loadOverrides("database.type=routed").failover();
    assertThat(failover.manager()).isEqualTo("lease");
    assertThat(failover.detectionTimeout()).hasSeconds(20);
    assertRefused(
        () -> loadOverrides("database.type=routed", "failover.manager=builtin"),
        "failover.manager",
        "one of lease");
  }

  @ParameterizedTest
  @CsvSource({
    "failover-manager, store-1 store-2",
    "peers, database-1 database-2 store-1 store-2",
    "clients, worker-1 worker-2 router",
    "router, router"
  })
  void selectorsFollowTheTopology(String selector, String expectedProcesses) {
    TrialSettings settings =
        loadOverrides(
            "database.type=routed",
            "database.nodes=2",
            "load.workers=2",
            "harness_faults=[{at: 1s, steps: [{action: link-stall, target: ledger-1, duration: 1s, peers: "
                + selector
                + "}]}]");
    assertThat(
            new TargetBinding(settings, "database-1")
                .resolvePeers(settings.harnessFaults().get(0).steps().get(0)))
        .containsExactly(expectedProcesses.split(" "));
  }

  @Test
  void eachNamedPortGetsItsOwnAddress() {
    AtomicInteger lastPort = new AtomicInteger();
    ProcessPlan process =
        ProcessPlan.of(
            STORE.withPorts(List.of("peer")),
            new Endpoint("a", 9),
            () -> new Endpoint("a", lastPort.incrementAndGet()));
    assertThat(process.resolvePort(Link.MAIN_PORT).port()).isEqualTo(1);
    assertThat(process.resolvePort("peer").port()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"../store", "worker-9", "database-1", ""})
  void refusesInvalidProcessName(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> Topology.ofServers(2).addProcess(ProcessSpec.of(Role.FAILOVER_MANAGER, 1, name)))
        .withMessageContaining("process name");
  }

  @Test
  void refusesLinkToUndefinedPort() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                Topology.ofServers(2)
                    .addProcess(STORE.withLinks(List.of(new Link("database-1", "rest")))))
        .withMessageContaining("port=rest");
  }

  @Test
  void graphHasTheKindsAndLinksOfProcessesThatDiscoverTheirPeers() {
    ProcessGraph graph =
        Topology.ofServers(2)
            .addProcess(STORE.withKind(ProcessKind.STORE_MEMBER))
            .addProcess(ProcessSpec.of(Role.FAILOVER_MANAGER, 2, "monitor"))
            .addRouters(1)
            .withPeerDiscovery()
            .createGraph(List.of(ProcessSpec.of(Role.WORKER, 1), ProcessSpec.of(Role.LEDGER, 1)));

    assertThat(graph.listProcesses(ProcessKind.ROUTER)).containsExactly("router-1");
    assertThat(graph.links())
        .isEqualTo(
            Map.of(
                "worker-1",
                List.of("router-1"),
                "router-1",
                List.of("database-1", "database-2"),
                "monitor",
                List.of("database-1", "database-2"),
                "database-1",
                List.of("database-2", "store"),
                "database-2",
                List.of("database-1", "store"),
                "store",
                List.of(),
                "ledger-1",
                List.of()));
  }
}
