package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.ClusterOwnership;
import org.lossmeter.control.ClusterOwnership.Assignment;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class ClusterOwnersTest {
  private static final String CLUSTER = "staging";
  private static final Endpoint FIRST = new Endpoint("first", 1);
  private static final Endpoint SECOND = new Endpoint("second", 1);
  private static final Endpoint THIRD = new Endpoint("third", 1);
  private static final TrialSettings SETTINGS =
      SettingsLoader.load(
          null, List.of("seed=1", "database.cluster=staging", "fault.type=none"), 2);

  private final Map<Endpoint, Assignment> assignments = new HashMap<>();
  private final Map<Endpoint, Endpoint> configuredOwners = new HashMap<>();
  private final Set<Endpoint> unreachableAgents = new HashSet<>();
  private final Set<Endpoint> lockedAgents = new HashSet<>();
  private final List<Endpoint> reservingAgents = new ArrayList<>();
  private boolean reservedByAnotherRun;
  private boolean loadVisible;
  private String cleanupFailure = "";
  private final List<String> log = new ArrayList<>();
  private LocalConfiguration configuration = LocalConfiguration.load(null);
  private long generation;

  @Test
  void firstReachableAgentIsTheDefaultOwner() throws CleanupFailedException {
    unreachableAgents.add(FIRST);

    assertThat(startRun(FIRST, SECOND, THIRD).tryAcquireCluster(SETTINGS)).contains(SECOND);
    assertThat(log).isEmpty();
  }

  @Test
  void lostOwnerIsNeverReplacedDuringARun() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND, THIRD);
    owners.tryAcquireCluster(SETTINGS);
    unreachableAgents.add(FIRST);

    assertThat(owners.tryAcquireCluster(SETTINGS)).isEmpty();
    assertThat(owners.tryAcquireCluster(SETTINGS)).isEmpty();
    assertThat(log).singleElement().asString().contains(FIRST.toString(), "clusters.staging.owner");

    unreachableAgents.clear();
    assertThat(owners.tryAcquireCluster(SETTINGS)).contains(FIRST);
  }

  @Test
  void ownerOfAKilledRunStaysTheOwnerInAReorderedInventory() throws CleanupFailedException {
    startRun(FIRST, SECOND, THIRD).tryAcquireCluster(SETTINGS);

    assertThat(startRun(THIRD, SECOND, FIRST).tryAcquireCluster(SETTINGS)).contains(FIRST);
  }

  @Test
  void ownerThatDidNotConfirmItsCleanupBlocksLaterRunsUntilAnotherIsConfigured()
      throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND, THIRD);
    owners.tryAcquireCluster(SETTINGS);
    unreachableAgents.add(FIRST);
    owners.releaseClusters();

    assertThatThrownBy(() -> startRun(FIRST, SECOND, THIRD).requireOwner(SETTINGS))
        .hasMessageContaining("is unusable");
    assertThatThrownBy(() -> startRun(SECOND, THIRD).requireOwner(SETTINGS))
        .hasMessageContaining("is not in the inventory");

    configuredOwners.put(SECOND, THIRD);
    assertThat(startRun(FIRST, SECOND, THIRD).tryAcquireCluster(SETTINGS)).contains(THIRD);
  }

  @Test
  void ownerThatWasRemovedAfterItsCleanupDelaysNoAttempt() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND, THIRD);
    owners.tryAcquireCluster(SETTINGS);
    // This agent keeps the stale assignment.
    unreachableAgents.add(SECOND);
    owners.releaseClusters();
    unreachableAgents.clear();

    assertThat(startRun(SECOND, THIRD).tryAcquireCluster(SETTINGS)).contains(SECOND);
  }

  @Test
  void ownerIsRecognizedAtANewAddress() throws CleanupFailedException {
    startRun(FIRST, SECOND).tryAcquireCluster(SETTINGS);
    assignments.put(THIRD, assignments.remove(FIRST));

    assertThat(startRun(SECOND, THIRD).tryAcquireCluster(SETTINGS)).contains(THIRD);
  }

  @Test
  void minorityNeitherChoosesNorUsesADefaultOwner() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND, THIRD);
    assertThat(owners.requireOwner(SETTINGS)).contains(FIRST);
    unreachableAgents.addAll(List.of(SECOND, THIRD));

    assertThat(owners.tryAcquireCluster(SETTINGS)).isEmpty();
    assertThatThrownBy(() -> startRun(FIRST, SECOND, THIRD).requireOwner(SETTINGS))
        .hasMessageContaining("only 1 of 3 agents");
  }

  @Test
  void configuredOwnerNeedsNoOtherAgent() throws CleanupFailedException {
    configuredOwners.put(THIRD, THIRD);
    unreachableAgents.addAll(List.of(FIRST, SECOND));

    assertThat(startRun(FIRST, SECOND, THIRD).tryAcquireCluster(SETTINGS)).contains(THIRD);
  }

  @Test
  void agentsMustAgreeUnlessTheCoordinatorNamesTheOwner(@TempDir Path directory)
      throws IOException {
    configuredOwners.putAll(Map.of(FIRST, FIRST, SECOND, SECOND));

    assertThatThrownBy(() -> startRun(FIRST, SECOND).requireOwner(SETTINGS))
        .hasMessageContaining("expected one");

    configuration =
        LocalConfiguration.load(
            Files.writeString(
                directory.resolve("local.yaml"),
                "clusters: {staging: {nodes: ['a:1', 'b:1', 'c:1'], owner: 'second:1'}}"));
    assertThat(startRun(FIRST, SECOND).requireOwner(SETTINGS)).contains(SECOND);
  }

  @Test
  void pendingCleanupOfAFormerOwnerDelaysTheNextAttempt() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND);
    lockedAgents.add(SECOND);

    assertThat(owners.tryAcquireCluster(SETTINGS)).isEmpty();
    assertThat(reservingAgents).isEmpty();

    lockedAgents.clear();
    assertThat(owners.tryAcquireCluster(SETTINGS)).contains(FIRST);
    assertThat(reservingAgents).containsExactly(FIRST);
  }

  @Test
  void reservationOfAnotherRunDelaysTheNextAttempt() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND);
    reservedByAnotherRun = true;

    assertThat(owners.tryAcquireCluster(SETTINGS)).isEmpty();

    reservedByAnotherRun = false;
    assertThat(owners.tryAcquireCluster(SETTINGS)).contains(FIRST);
  }

  @Test
  void lossOfAnotherAgentThanTheOwnerDelaysNoAttempt() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND, THIRD);
    owners.tryAcquireCluster(SETTINGS);
    unreachableAgents.add(SECOND);

    assertThat(owners.tryAcquireCluster(SETTINGS)).contains(FIRST);
    assertThat(log).isEmpty();
  }

  @Test
  void ownerWithAPendingCleanupAtTheEndOfARunStaysTheOwner() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND, THIRD);
    owners.tryAcquireCluster(SETTINGS);
    lockedAgents.add(FIRST);

    owners.releaseClusters();

    lockedAgents.clear();
    assertThat(startRun(THIRD, SECOND, FIRST).tryAcquireCluster(SETTINGS)).contains(FIRST);
  }

  @Test
  void failedCleanupStopsTheRunAndIsLogged() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND);
    owners.tryAcquireCluster(SETTINGS);
    cleanupFailure = "the cleanup_hook failed";

    assertThatThrownBy(() -> owners.tryAcquireCluster(SETTINGS))
        .isInstanceOf(CleanupFailedException.class);
    owners.releaseClusters();
    assertThat(log).singleElement().asString().contains(cleanupFailure, CLUSTER);
  }

  @Test
  void visibleLoadRefusesANewRunAndDelaysARunningOne() throws CleanupFailedException {
    ClusterOwners owners = startRun(FIRST, SECOND);
    owners.tryAcquireCluster(SETTINGS);
    loadVisible = true;

    assertThatThrownBy(() -> startRun(THIRD).tryAcquireCluster(SETTINGS))
        .hasMessageContaining("cluster staging is in use");
    assertThat(owners.tryAcquireCluster(SETTINGS)).isEmpty();
    loadVisible = false;
    assertThat(owners.tryAcquireCluster(SETTINGS)).contains(FIRST);
  }

  @Test
  void runWithoutAnAttemptReleasesNothing() {
    ClusterOwners owners = startRun(FIRST, SECOND, THIRD);
    owners.requireOwner(SETTINGS);

    owners.releaseClusters();

    assertThat(assignments).isEmpty();
  }

  private ClusterOwners startRun(Endpoint... inventory) {
    long runGeneration = ++generation;
    return new ClusterOwners(
        List.of(inventory), this::callAgents, () -> runGeneration, configuration, log::add);
  }

  private <T> Replies<T> callAgents(
      Collection<Endpoint> agents,
      Duration unusedTimeout,
      BiFunction<Endpoint, AgentApi, CompletableFuture<T>> request) {
    Map<Endpoint, CompletableFuture<T>> replies = new LinkedHashMap<>();
    for (Endpoint agent : agents) {
      AgentApi api =
          (AgentApi)
              Proxy.newProxyInstance(
                  AgentApi.class.getClassLoader(),
                  new Class<?>[] {AgentApi.class},
                  (proxy, method, arguments) -> handleCall(agent, method.getName(), arguments));
      replies.put(agent, request.apply(agent, api));
    }
    return Replies.awaitAll(replies);
  }

  private CompletableFuture<?> handleCall(Endpoint agent, String method, Object[] arguments) {
    if (unreachableAgents.contains(agent)) {
      return CompletableFuture.failedFuture(new IOException("no reply"));
    }
    if (method.equals("getCleanupFailure")) {
      return CompletableFuture.completedFuture(cleanupFailure);
    }
    if (method.equals("hasRunningAttempt")) {
      return CompletableFuture.completedFuture(loadVisible);
    }
    if (method.equals("reserveCluster")) {
      reservingAgents.add(agent);
      return CompletableFuture.completedFuture(!reservedByAnotherRun);
    }
    if (method.equals("assignCluster")) {
      assignments.put(agent, (Assignment) arguments[1]);
      return CompletableFuture.completedFuture(!lockedAgents.contains(agent));
    }
    return CompletableFuture.completedFuture(
        new ClusterOwnership(
            configuredOwners.get(agent), assignments.getOrDefault(agent, Assignment.NONE)));
  }
}
