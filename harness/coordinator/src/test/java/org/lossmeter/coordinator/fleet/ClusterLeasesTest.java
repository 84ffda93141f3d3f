package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.control.ClusterLeaseLimits.RELEASE_AGE;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.process.Uptime;

class ClusterLeasesTest {
  private static final Endpoint AGENT = new Endpoint("agent", 1);

  /** Holds no lease. */
  private static final Endpoint IDLE_AGENT = new Endpoint("idle", 1);

  private static final List<Endpoint> AGENTS = List.of(AGENT);

  private final Set<String> leasedAttemptIds = new HashSet<>();
  private final Set<Object> storedHolders = new HashSet<>();
  private final Set<Object> cleanupHolders = new HashSet<>();
  private final List<String> calls = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private Duration now = Duration.ZERO;
  private Duration approvalTime = Duration.ZERO;
  private boolean reachable = true;
  private boolean idleAgentReachable = true;
  private boolean stopFails;
  private final ClusterLeases leases = createLeases(AGENT, IDLE_AGENT);

  @Test
  void agentWithoutALeaseDelaysNoAttempt() {
    assertThat(leases.tryAcquireCluster()).isTrue();

    reachable = false;

    assertThat(leases.tryAcquireCluster()).isTrue();
    assertThat(log).isEmpty();
  }

  @Test
  void waitsForALostAgentUntilItsLastRenewalHasExpired() throws IOException {
    leases.grantLeases("first", AGENTS);
    now = Duration.ofMinutes(1);
    leases.renewLeases("first", AGENTS);
    reachable = false;
    now = Duration.ofMinutes(2);
    leases.renewLeases("first", AGENTS);
    assertThat(leases.tryAcquireCluster()).isFalse();

    now = RELEASE_AGE.plusMinutes(1).minusNanos(1);
    assertThat(leases.tryAcquireCluster()).isFalse();
    now = now.plusNanos(1);
    assertThat(leases.tryAcquireCluster()).isTrue();
    assertThat(log).singleElement().asString().contains("340 s", AGENT.toString());
  }

  @Test
  void waitsForTheLeasesOfAnEarlierCoordinator() {
    reachable = false;
    assertThat(leases.tryAcquireCluster()).isFalse();

    now = RELEASE_AGE;

    assertThat(leases.tryAcquireCluster()).isTrue();
  }

  /** The agents may renew a lease among themselves for as long as none has a coordinator. */
  @Test
  void noLeaseExpiresWhileNoAgentReplies() {
    reachable = false;
    idleAgentReachable = false;
    now = RELEASE_AGE.multipliedBy(10);
    assertThat(leases.tryAcquireCluster()).isFalse();

    idleAgentReachable = true;

    assertThat(leases.tryAcquireCluster()).isTrue();
  }

  @Test
  void waitsOnceForAHolderThatWasRemovedFromTheInventory() throws IOException {
    leases.grantLeases("first", AGENTS);
    reachable = false;
    leases.finishRun();

    ClusterLeases successor = createLeases(IDLE_AGENT);
    assertThat(successor.tryAcquireCluster()).isFalse();
    now = RELEASE_AGE.minusNanos(1);
    assertThat(successor.tryAcquireCluster()).isFalse();
    now = RELEASE_AGE;
    assertThat(successor.tryAcquireCluster()).isTrue();
    assertThat(createLeases(IDLE_AGENT).tryAcquireCluster()).isTrue();
  }

  @Test
  void agentThatWasRemovedAfterItsCleanupDelaysNoAttempt() throws IOException {
    leases.grantLeases("first", AGENTS);
    leases.finishRun();

    assertThat(createLeases(IDLE_AGENT).tryAcquireCluster()).isTrue();
  }

  @Test
  void waitsForALeaseThatTheAgentsRenewedDuringItsPause() throws IOException {
    leases.grantLeases("first", AGENTS);
    approvalTime = Duration.ofHours(1);
    reachable = false;

    now = approvalTime.plus(RELEASE_AGE).minusNanos(1);
    assertThat(leases.tryAcquireCluster()).isFalse();
    now = now.plusNanos(1);
    assertThat(leases.tryAcquireCluster()).isTrue();
  }

  @Test
  void waitsOnceForACleanupThatTheAgentsApprovedDuringItsPause() {
    ClusterLeases successor = createLeases(IDLE_AGENT);
    assertThat(successor.tryAcquireCluster()).isTrue();
    cleanupHolders.add(AGENT);

    assertThat(successor.tryAcquireCluster()).isFalse();
    now = RELEASE_AGE.minusNanos(1);
    assertThat(successor.tryAcquireCluster()).isFalse();
    now = RELEASE_AGE;
    assertThat(successor.tryAcquireCluster()).isTrue();
    assertThat(createLeases(IDLE_AGENT).tryAcquireCluster()).isTrue();
  }

  @Test
  void cleanupThatWasApprovedAfterTheAcquisitionFailsTheSetUp() throws IOException {
    assertThat(leases.tryAcquireCluster()).isTrue();
    cleanupHolders.add(AGENT);

    assertThatThrownBy(() -> leases.grantLeases("first", AGENTS))
        .hasMessageContaining("cleanup_hook");

    assertThat(leases.tryAcquireCluster()).isTrue();
    leases.grantLeases("second", AGENTS);
  }

  @Test
  void returningAgentCleansUpBeforeTheNextAttempt() {
    leasedAttemptIds.add("first");
    reachable = false;
    assertThat(leases.tryAcquireCluster()).isFalse();

    reachable = true;

    assertThat(leases.tryAcquireCluster()).isTrue();
    assertThat(calls).containsSubsequence("grantClusterLease", "stopAttempt");
    assertThat(leasedAttemptIds).isEmpty();
  }

  @Test
  void failingStopDelaysTheNextAttemptByOneLease() {
    leasedAttemptIds.add("first");
    stopFails = true;
    assertThat(leases.tryAcquireCluster()).isFalse();

    now = RELEASE_AGE;

    assertThat(leases.tryAcquireCluster()).isTrue();
  }

  @Test
  void runEndsWithItsDeferredCleanups() throws IOException {
    leases.finishRun();
    assertThat(calls).isEmpty();

    leases.grantLeases("first", AGENTS);
    leases.finishRun();

    assertThat(leasedAttemptIds).isEmpty();
  }

  @Test
  void failedGrantFailsTheSetUp() {
    reachable = false;

    assertThatThrownBy(() -> leases.grantLeases("first", AGENTS)).hasMessageContaining("set-up");
  }

  private ClusterLeases createLeases(Endpoint... inventory) {
    return new ClusterLeases(
        List.of(inventory), this::callAgents, () -> 1, () -> now.toNanos(), log::add);
  }

  private <T> Replies<T> callAgents(
      Collection<Endpoint> agents,
      Duration timeout,
      BiFunction<Endpoint, AgentApi, CompletableFuture<T>> request) {

    Map<Endpoint, CompletableFuture<T>> replies = new LinkedHashMap<>();
    agents.forEach(
        agent ->
            replies.put(
                agent,
                request
                    .apply(agent, createApi(agent))
                    .orTimeout(timeout.toSeconds(), TimeUnit.SECONDS)));
    return Replies.awaitAll(replies);
  }

  private AgentApi createApi(Endpoint agent) {
    return (AgentApi)
        Proxy.newProxyInstance(
            AgentApi.class.getClassLoader(),
            new Class<?>[] {AgentApi.class},
            (proxy, method, arguments) ->
                agent.equals(AGENT)
                    ? handleCall(method.getName(), arguments)
                    : handleIdleAgentCall(method.getName(), arguments));
  }

  private CompletableFuture<?> handleIdleAgentCall(String method, Object[] arguments) {
    if (!idleAgentReachable) {
      return CompletableFuture.failedFuture(new IOException("no reply"));
    }
    if (method.equals("addLeaseHolders")) {
      storedHolders.addAll((List<?>) arguments[1]);
      cleanupHolders.removeAll((List<?>) arguments[1]);
    } else if (method.equals("removeLeaseHolders")) {
      storedHolders.removeAll((List<?>) arguments[1]);
    }
    return CompletableFuture.completedFuture(
        switch (method) {
          case "listClusterLeases" -> List.of();
          case "listLeaseHolders" -> List.copyOf(storedHolders);
          case "listCleanupHolders" -> List.copyOf(cleanupHolders);
          case "getLeaseApprovalAge" -> now.minus(approvalTime);
          default -> null;
        });
  }

  private CompletableFuture<?> handleCall(String method, Object[] arguments) {
    if (!reachable || (stopFails && method.equals("stopAttempt"))) {
      return CompletableFuture.failedFuture(new IOException("no reply"));
    }
    calls.add(method);
    if (method.equals("grantClusterLease")) {
      leasedAttemptIds.add((String) arguments[1]);
    } else if (method.equals("stopAttempt")) {
      leasedAttemptIds.remove((String) arguments[1]);
    }
    return CompletableFuture.completedFuture(
        switch (method) {
          case "listLeaseHolders", "listCleanupHolders" -> List.of();
          case "readUptime" -> new Uptime("boot", now.toMillis());
          case "listClusterLeases" -> List.copyOf(leasedAttemptIds);
          case "getLeaseApprovalAge" -> now.minus(approvalTime);
          default -> null;
        });
  }
}
