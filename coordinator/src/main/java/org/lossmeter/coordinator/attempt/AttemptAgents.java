package org.lossmeter.coordinator.attempt;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.agent.AgentApi;
import org.lossmeter.agent.AttemptStatus;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.core.Event;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Endpoint;
import org.lossmeter.settings.TrialSettings;

/** Blocking operations on the agents of one attempt. Each runs on all its agents at once. */
public final class AttemptAgents {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(10);

  /** A transfer occupies a thread, unlike every other operation. */
  private static final int CONCURRENT_TRANSFERS = 8;

  private final Fleet fleet;
  private final String attemptId;
  private final Collection<Endpoint> agents;

  public AttemptAgents(Fleet fleet, String attemptId, Collection<Endpoint> agents) {
    this.fleet = fleet;
    this.attemptId = attemptId;
    this.agents = agents;
  }

  public Replies<Void> stopAttempt(boolean keepData) {
    return callApi(
        agents,
        OPERATION_TIMEOUT,
        api -> api.stopAttempt(fleet.getGeneration(), attemptId, keepData));
  }

  public Replies<Void> deleteAttempt() {
    return callApi(
        agents, OPERATION_TIMEOUT, api -> api.deleteAttempt(fleet.getGeneration(), attemptId));
  }

  Replies<List<Endpoint>> prepareAttempt(TrialSettings settings, Placement placement) {
    Replies<List<Endpoint>> replies =
        fleet.callAgents(
            agents,
            OPERATION_TIMEOUT,
            (agent, client) ->
                client
                    .getApi()
                    .prepareAttempt(
                        fleet.getGeneration(),
                        attemptId,
                        settings,
                        AttemptPlans.countPorts(placement, agent)));
    fleet.recordSetup(replies);
    return replies;
  }

  Replies<Void> sendPlan(Collection<Endpoint> recipients, AttemptPlan plan) {
    return callApi(
        recipients, OPERATION_TIMEOUT, api -> api.startAttempt(fleet.getGeneration(), plan));
  }

  /** Also renews the attempt's leases. */
  Replies<AttemptStatus> pollStatuses() {
    return callApi(agents, STATUS_TIMEOUT, api -> api.getAttempt(attemptId));
  }

  /** Returns the result of {@link AgentApi#awaitChange}, or null if the call failed. */
  @Nullable Long awaitChange(Endpoint agent, long knownChangeCount) {
    return callApi(
            List.of(agent), STATUS_TIMEOUT, api -> api.awaitChange(attemptId, knownChangeCount))
        .values()
        .get(agent);
  }

  Replies<Void> confirmExternalStep(String step) {
    return callApi(agents, STATUS_TIMEOUT, api -> api.confirmExternalStep(attemptId, step));
  }

  /** Returns bytes by agent and process name. */
  Map<Endpoint, Map<String, Long>> measureDiskUsage() {
    return callApi(agents, OPERATION_TIMEOUT, api -> api.getDiskUsage(attemptId)).values();
  }

  List<Event> readEvents() {
    return callApi(agents, OPERATION_TIMEOUT, api -> api.readEvents(attemptId))
        .values()
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  Replies<Void> fetchRecording(Endpoint source, Path directory) {
    return fleet.callAgents(
        List.of(source),
        TRANSFER_TIMEOUT,
        (agent, client) -> client.fetchRecording(attemptId, directory));
  }

  /** Gives each of several agents a subdirectory, because a moved controller has two logs. */
  Replies<Void> fetchLogs(Path directory) {
    Replies<Void> replies = new Replies<>(new HashMap<>(), new HashMap<>());
    List<Endpoint> sources = List.copyOf(agents);
    for (int first = 0; first < sources.size(); first += CONCURRENT_TRANSFERS) {
      replies.addAll(
          fleet.callAgents(
              sources.subList(first, Math.min(first + CONCURRENT_TRANSFERS, sources.size())),
              TRANSFER_TIMEOUT,
              (agent, client) ->
                  client.fetchLogs(
                      attemptId,
                      agents.size() == 1
                          ? directory
                          : directory.resolve(agent.host() + "-" + agent.port()))));
    }
    return replies;
  }

  private <T> Replies<T> callApi(
      Collection<Endpoint> recipients,
      Duration timeout,
      Function<AgentApi, CompletableFuture<T>> request) {
    return fleet.callAgents(recipients, timeout, (agent, client) -> request.apply(client.getApi()));
  }
}
