package org.lossmeter.coordinator.fleet;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.ClusterOwnership;
import org.lossmeter.control.ClusterOwnership.Assignment;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/**
 * Finds the one agent that runs an attached cluster's controllers and hooks. Without a configured
 * {@code owner}, a majority of the inventory stores the choice until that agent has cleaned up, so
 * every later majority finds it. Confined to one thread.
 */
public final class ClusterOwners {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(15);

  /** Ends within the owner's reservation. */
  private static final Duration USAGE_TIMEOUT = Duration.ofSeconds(30);

  /** Covers a {@code cleanup_hook}. */
  private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofMinutes(3);

  private static final String IN_USE =
      "another lossmeter process on the machine of an agent is using it";

  /** See {@link Fleet#callAgents}. */
  interface AgentCaller {
    <T> Replies<T> callAgents(
        Collection<Endpoint> agents,
        Duration timeout,
        BiFunction<Endpoint, AgentApi, CompletableFuture<T>> request);
  }

  private record Owner(Endpoint agent, boolean configured) {}

  private final List<Endpoint> agents;
  private final AgentCaller caller;
  private final LongSupplier generation;
  private final LocalConfiguration configuration;
  private final Consumer<String> log;
  private final Map<String, Owner> owners = new HashMap<>();
  private final Set<String> assignedClusterNames = new HashSet<>();
  private final Set<String> acquiredClusterNames = new HashSet<>();
  private @Nullable String loggedObstacle;

  ClusterOwners(
      List<Endpoint> agents,
      AgentCaller caller,
      LongSupplier generation,
      LocalConfiguration configuration,
      Consumer<String> log) {
    this.agents = agents;
    this.caller = caller;
    this.generation = generation;
    this.configuration = configuration;
    this.log = log;
  }

  /**
   * Returns the owner of the trial's attached cluster, if it has one.
   *
   * @throws UsageException if the agents determine no owner, or it is unreachable
   */
  public Optional<Endpoint> requireOwner(TrialSettings settings) {
    String clusterName = settings.database().cluster();
    if (clusterName == null) {
      return Optional.empty();
    }
    Endpoint owner = findOwner(clusterName).agent();
    Replies<ClusterOwnership> replies = queryOwnership(List.of(owner), clusterName);
    if (!replies.failures().isEmpty()) {
      throw new UsageException(
          "the owner agent of cluster %s is unusable (%s); %s"
              .formatted(
                  clusterName, replies.describeFailures("the query"), formatAdvice(clusterName)));
    }
    return Optional.of(owner);
  }

  /**
   * Stops and cleans up the cluster's earlier attempts on every reachable agent, and returns its
   * owner if the next attempt may start. Call only while no attempt runs.
   *
   * @throws UsageException if the agents do not determine one owner, or another run uses the
   *     cluster before this run's first attempt
   */
  public Optional<Endpoint> tryAcquireCluster(TrialSettings settings)
      throws CleanupFailedException {
    String clusterName = Objects.requireNonNull(settings.database().cluster());
    Owner owner = findOwner(clusterName);
    Replies<Boolean> replies = assignOwner(agents, clusterName, owner.agent());
    assignedClusterNames.add(clusterName);
    Replies<String> failures = queryCleanupFailures(replies.values().keySet(), clusterName);
    Optional<String> failure = describeCleanupFailure(failures, clusterName);
    if (failure.isPresent()) {
      throw new CleanupFailedException(failure.get());
    }
    String obstacle = null;
    if (!failures.values().containsKey(owner.agent())) {
      obstacle =
          "its owner agent %s does not reply; %s"
              .formatted(owner.agent(), formatAdvice(clusterName));
    } else if (replies.values().containsValue(false)) {
      obstacle = IN_USE;
    } else if (!owner.configured() && !isMajority(replies)) {
      obstacle = "it has no configured owner, and no majority of the agents replies";
    } else if (!tryReserveCluster(owner.agent(), clusterName)) {
      // The reservation comes last, because a clean-up on the owner's machine needs the same lock.
      obstacle = IN_USE;
    } else {
      obstacle = findOtherAttempt(owner.agent(), settings, clusterName);
    }
    if (obstacle != null && !obstacle.equals(loggedObstacle)) {
      log.accept("Waiting for cluster " + clusterName + ": " + obstacle + ".");
    }
    loggedObstacle = obstacle;
    return obstacle == null ? Optional.of(owner.agent()) : Optional.empty();
  }

  /**
   * Lets a later run choose another owner for each cluster whose owner confirms its clean-up, and
   * logs a failed one. Call after the run's last attempt.
   */
  public void releaseClusters() {
    for (String clusterName : assignedClusterNames) {
      Endpoint owner = findOwner(clusterName).agent();
      if (assignOwner(List.of(owner), clusterName, owner).values().containsValue(true)) {
        assignOwner(agents, clusterName, null);
      }
      describeCleanupFailure(queryCleanupFailures(List.of(owner), clusterName), clusterName)
          .ifPresent(failure -> log.accept("Error: " + failure + "."));
    }
  }

  /**
   * Returns null if the nodes show no attempt. A new run does not wait, because it would start
   * between two attempts of the other one. Later, the load may be that of its own lost machine.
   */
  private @Nullable String findOtherAttempt(
      Endpoint owner, TrialSettings settings, String clusterName) {
    Replies<Boolean> replies =
        caller.callAgents(
            List.of(owner), USAGE_TIMEOUT, (agent, api) -> api.hasRunningAttempt(settings));
    if (!replies.failures().isEmpty()) {
      return replies.describeFailures("the check for other runs");
    }
    if (replies.values().containsValue(false)) {
      acquiredClusterNames.add(clusterName);
      return null;
    }
    String obstacle = "its nodes show the sessions of another run of lossmeter";
    if (acquiredClusterNames.contains(clusterName)) {
      return obstacle;
    }
    releaseClusters();
    throw new UsageException(
        "cluster %s is in use: %s; start again once that run has ended"
            .formatted(clusterName, obstacle));
  }

  private Replies<String> queryCleanupFailures(
      Collection<Endpoint> recipients, String clusterName) {
    return caller.callAgents(
        recipients,
        QUERY_TIMEOUT,
        (agent, api) -> api.getCleanupFailure(generation.getAsLong(), clusterName));
  }

  private static Optional<String> describeCleanupFailure(
      Replies<String> replies, String clusterName) {
    return replies.values().values().stream()
        .filter(failure -> !failure.isEmpty())
        .findFirst()
        .map(
            failure ->
                "%s. Cluster %s may still have its fault, so restore it before the next run"
                    .formatted(failure, clusterName));
  }

  private Owner findOwner(String clusterName) {
    return owners.computeIfAbsent(clusterName, this::chooseOwner);
  }

  private Owner chooseOwner(String clusterName) {
    Replies<ClusterOwnership> replies = queryOwnership(agents, clusterName);
    Optional<Endpoint> configured =
        Optional.ofNullable(configuration.clusters().get(clusterName))
            .map(AttachedCluster::owner)
            .or(() -> findConfiguredOwner(clusterName, replies));
    Endpoint agent = configured.orElseGet(() -> findDefaultOwner(clusterName, replies));
    if (!agents.contains(agent)) {
      throw new UsageException(
          "the owner agent %s of cluster %s is not in the inventory; add it to --inventory or, once it has stopped for good, set clusters.%s.owner to another agent"
              .formatted(agent, clusterName, clusterName));
    }
    return new Owner(agent, configured.isPresent());
  }

  private static Optional<Endpoint> findConfiguredOwner(
      String clusterName, Replies<ClusterOwnership> replies) {
    List<Endpoint> configured =
        replies.values().values().stream()
            .flatMap(ownership -> Stream.ofNullable(ownership.configuredOwner()))
            .distinct()
            .toList();
    if (configured.size() > 1) {
      throw new UsageException(
          "the agents' local configurations give clusters.%s.owner the values %s; expected one"
              .formatted(clusterName, configured));
    }
    return configured.stream().findFirst();
  }

  /** Returns the agent that may have an unfinished attempt, or else the first that replied. */
  private Endpoint findDefaultOwner(String clusterName, Replies<ClusterOwnership> replies) {
    if (!isMajority(replies)) {
      throw new UsageException(
          "only %s of %s agents can tell which of them owns cluster %s (%s); set clusters.%s.owner to an agent's HOST:PORT"
              .formatted(
                  replies.values().size(),
                  agents.size(),
                  clusterName,
                  replies.describeFailures("the query"),
                  clusterName));
    }
    Map.Entry<Endpoint, ClusterOwnership> latest =
        Collections.max(
            replies.values().entrySet(),
            Comparator.comparing(reply -> reply.getValue().assignment(), Assignment.ORDER));
    Assignment assignment = latest.getValue().assignment();
    return assignment.self()
        ? latest.getKey()
        : Objects.requireNonNullElse(
            assignment.owner(), replies.values().keySet().iterator().next());
  }

  private boolean isMajority(Replies<?> replies) {
    return replies.values().size() > agents.size() / 2;
  }

  private Replies<ClusterOwnership> queryOwnership(List<Endpoint> recipients, String clusterName) {
    return caller.callAgents(
        recipients, QUERY_TIMEOUT, (agent, api) -> api.getClusterOwnership(clusterName));
  }

  private Replies<Boolean> assignOwner(
      List<Endpoint> recipients, String clusterName, @Nullable Endpoint owner) {
    return caller.callAgents(
        recipients,
        ASSIGNMENT_TIMEOUT,
        (agent, api) ->
            api.assignCluster(
                clusterName, new Assignment(generation.getAsLong(), owner, agent.equals(owner))));
  }

  private boolean tryReserveCluster(Endpoint owner, String clusterName) {
    return caller
        .callAgents(
            List.of(owner),
            QUERY_TIMEOUT,
            (agent, api) -> api.reserveCluster(generation.getAsLong(), clusterName))
        .values()
        .containsValue(true);
  }

  private static String formatAdvice(String clusterName) {
    return "restart it or, once it has stopped for good, set clusters.%s.owner to another agent"
        .formatted(clusterName);
  }
}
