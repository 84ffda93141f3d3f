package org.lossmeter.coordinator.fleet;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.ClusterLeaseLimits;
import org.lossmeter.process.Uptime;

/**
 * Keeps the attempts on an attached cluster apart. An agent runs an attempt and its hooks only
 * under a lease, and the next attempt starts once every agent has released its leases or they have
 * expired. Thread-safe.
 */
public final class ClusterLeases {
  private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(3);

  /** See {@link Fleet#callAgents}. */
  interface AgentCaller {
    <T> Replies<T> callAgents(
        Collection<Endpoint> agents,
        Duration timeout,
        BiFunction<Endpoint, AgentApi, CompletableFuture<T>> request);
  }

  private final List<Endpoint> agents;
  private final AgentCaller caller;
  private final LongSupplier generation;
  private final LongSupplier nanoClock;
  private final Consumer<String> log;

  /** For each agent that may hold a lease, a time that is not before the start of that lease. */
  private final Map<Endpoint, Long> leaseStartNanos = new ConcurrentHashMap<>();

  /** One grant each, so that a stop that always fails delays the next attempt only once. */
  private final Set<Map.Entry<Endpoint, String>> cleanupGrants = ConcurrentHashMap.newKeySet();

  /** The inventory, and the lease holders of earlier inventories that its agents have named. */
  private final Set<Endpoint> knownAgents = ConcurrentHashMap.newKeySet();

  private final Set<Endpoint> reportedAgents = ConcurrentHashMap.newKeySet();
  private volatile boolean clusterUsed;

  /** Only {@code agents} get leases. Each may still hold one from an earlier coordinator. */
  ClusterLeases(
      List<Endpoint> agents,
      AgentCaller caller,
      LongSupplier generation,
      LongSupplier nanoClock,
      Consumer<String> log) {
    this.agents = agents;
    this.caller = caller;
    this.generation = generation;
    this.nanoClock = nanoClock;
    this.log = log;
    agents.forEach(this::addKnownAgent);
  }

  /** Gives a prepared attempt its lease on each of {@code holders}. */
  public void grantLeases(String attemptId, Collection<Endpoint> holders) throws IOException {
    sendGrants(attemptId, holders).requireAll("set-up");
    List<Endpoint> leasedAgents = holders.stream().filter(agents::contains).toList();
    requireNoCleanup(leasedAgents);
    // An unreachable agent must not fail an attempt that does not use it.
    caller.callAgents(
        agents,
        RENEWAL_TIMEOUT,
        (agent, api) -> api.addLeaseHolders(generation.getAsLong(), leasedAgents));
    caller
        .callAgents(
            leasedAgents,
            OPERATION_TIMEOUT,
            (agent, api) -> api.setLeaseApprovers(generation.getAsLong(), attemptId, agents))
        .requireAll("set-up");
  }

  /** A failure is ignored, because the next poll repeats the renewal. */
  public void renewLeases(String attemptId, Collection<Endpoint> holders) {
    sendLeaseStart(
        holders,
        RENEWAL_TIMEOUT,
        (api, start) -> api.renewClusterLease(generation.getAsLong(), attemptId, start));
  }

  /**
   * Stops and cleans up the earlier attempts on the reachable agents, and returns whether the next
   * attempt may start. Call only while no attempt runs.
   */
  public boolean tryAcquireCluster() {
    adoptCleanupHolders();
    finishAttempts();
    if (!leaseStartNanos.isEmpty()) {
      removeExpiredLeases();
    }
    synchronizeLeaseHolders();
    reportedAgents.retainAll(leaseStartNanos.keySet());
    leaseStartNanos.forEach(
        (agent, start) -> {
          if (reportedAgents.add(agent)) {
            Duration remaining =
                ClusterLeaseLimits.RELEASE_AGE.minusNanos(nanoClock.getAsLong() - start);
            log.accept(
                "Waiting up to %s s for agent %s, which may still run an earlier attempt or its cleanup_hook on the cluster."
                    .formatted(remaining.toSeconds(), agent));
          }
        });
    return leaseStartNanos.isEmpty();
  }

  /** Runs the clean-ups that reachable agents have deferred. Call after the run's last attempt. */
  public void finishRun() {
    if (clusterUsed) {
      finishAttempts();
      synchronizeLeaseHolders();
    }
  }

  /** Treats each clean-up that the agents approved among themselves as a lease that starts now. */
  private void adoptCleanupHolders() {
    List<Endpoint> holders = mergeHolders(queryCleanupHolders(agents, OPERATION_TIMEOUT).values());
    if (!holders.isEmpty()) {
      caller.callAgents(
          agents,
          OPERATION_TIMEOUT,
          (agent, api) -> api.addLeaseHolders(generation.getAsLong(), holders));
      knownAgents.addAll(holders);
      holders.forEach(holder -> leaseStartNanos.put(holder, nanoClock.getAsLong()));
    }
  }

  /** {@code leasedAgents} approve no clean-up now, but may have during a pause of this process. */
  private void requireNoCleanup(List<Endpoint> leasedAgents) throws IOException {
    Replies<List<Endpoint>> replies = queryCleanupHolders(leasedAgents, OPERATION_TIMEOUT);
    replies.requireAll("set-up");
    replies.values().putAll(queryCleanupHolders(agents, RENEWAL_TIMEOUT).values());
    List<Endpoint> holders = mergeHolders(replies.values());
    if (!holders.isEmpty()) {
      throw new IOException(
          "the agents " + holders + " may be running an earlier attempt's cleanup_hook");
    }
  }

  private Replies<List<Endpoint>> queryCleanupHolders(List<Endpoint> recipients, Duration timeout) {
    return caller.callAgents(recipients, timeout, (agent, api) -> api.listCleanupHolders());
  }

  private static List<Endpoint> mergeHolders(Map<Endpoint, List<Endpoint>> holdersByAgent) {
    return holdersByAgent.values().stream().flatMap(List::stream).distinct().toList();
  }

  private void addKnownAgent(Endpoint agent) {
    if (knownAgents.add(agent)) {
      leaseStartNanos.put(agent, nanoClock.getAsLong());
    }
  }

  /** Adds the holders that have left the inventory, and removes released ones from the agents. */
  private void synchronizeLeaseHolders() {
    Map<Endpoint, List<Endpoint>> replies =
        caller
            .callAgents(agents, OPERATION_TIMEOUT, (agent, api) -> api.listLeaseHolders())
            .values();
    List<Endpoint> holders = mergeHolders(replies);
    holders.forEach(this::addKnownAgent);
    List<Endpoint> released =
        holders.stream().filter(holder -> !leaseStartNanos.containsKey(holder)).toList();
    if (!released.isEmpty()) {
      caller.callAgents(
          replies.keySet(),
          RENEWAL_TIMEOUT,
          (agent, api) -> api.removeLeaseHolders(generation.getAsLong(), released));
    }
  }

  /** An agent's own renewal needs every agent's approval, so any one reply bounds its time. */
  private void removeExpiredLeases() {
    long requestNanos = nanoClock.getAsLong();
    Collection<Duration> approvalAges =
        caller
            .callAgents(agents, RENEWAL_TIMEOUT, (agent, api) -> api.getLeaseApprovalAge())
            .values()
            .values();
    if (approvalAges.stream().anyMatch(age -> age.compareTo(ClusterLeaseLimits.RELEASE_AGE) >= 0)) {
      leaseStartNanos
          .values()
          .removeIf(start -> requestNanos - start >= ClusterLeaseLimits.RELEASE_AGE.toNanos());
    }
  }

  private void finishAttempts() {
    caller
        .callAgents(agents, OPERATION_TIMEOUT, (agent, api) -> api.listClusterLeases())
        .values()
        .forEach(
            (agent, attemptIds) -> {
              boolean released = true;
              for (String attemptId : attemptIds) {
                released &= finishAttempt(agent, attemptId);
              }
              if (released) {
                leaseStartNanos.remove(agent);
              }
            });
  }

  /** Returns whether {@code agent} confirmed the stop, after which it runs no hook for it. */
  private boolean finishAttempt(Endpoint agent, String attemptId) {
    Map.Entry<Endpoint, String> grant = Map.entry(agent, attemptId);
    if (!cleanupGrants.contains(grant)
        && sendGrants(attemptId, List.of(agent)).failures().isEmpty()) {
      cleanupGrants.add(grant);
    }
    return caller
        .callAgents(
            List.of(agent),
            OPERATION_TIMEOUT,
            (unused, api) ->
                api.stopAttempt(generation.getAsLong(), attemptId, /* keepData= */ true))
        .failures()
        .isEmpty();
  }

  private Replies<Void> sendGrants(String attemptId, Collection<Endpoint> holders) {
    return sendLeaseStart(
        holders,
        OPERATION_TIMEOUT,
        (api, start) -> api.grantClusterLease(generation.getAsLong(), attemptId, start));
  }

  /**
   * A lease starts at a reading of its agent's clock that has already arrived here. So a request
   * that was queued during a pause or partition extends no lease beyond {@link #leaseStartNanos}.
   */
  private Replies<Void> sendLeaseStart(
      Collection<Endpoint> holders,
      Duration timeout,
      BiFunction<AgentApi, Uptime, CompletableFuture<Void>> request) {
    clusterUsed = true;
    Replies<Uptime> clocks =
        caller.callAgents(
            holders.stream().filter(agents::contains).toList(),
            timeout,
            (agent, api) -> api.readUptime());
    Map<Endpoint, Uptime> starts = clocks.values();
    starts.keySet().forEach(agent -> leaseStartNanos.put(agent, nanoClock.getAsLong()));
    Replies<Void> replies =
        caller.callAgents(
            starts.keySet(),
            timeout,
            (agent, api) -> request.apply(api, Objects.requireNonNull(starts.get(agent))));
    replies.failures().putAll(clocks.failures());
    return replies;
  }
}
