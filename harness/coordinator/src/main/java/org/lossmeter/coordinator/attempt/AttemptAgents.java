package org.lossmeter.coordinator.attempt;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.EventTransfer;
import org.lossmeter.coordinator.fleet.FailedCallException;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rpc.RpcException;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.TrialSettings;

/**
 * Blocking operations on the agents of one attempt. Each runs on all its agents at once. A machine
 * that fails to start, stop, read or delete an attempt gets no trial for a while.
 */
public final class AttemptAgents implements EvidenceSource {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LEDGER_READ_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(3);
  static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(10);

  /** A transfer occupies a thread, unlike every other operation. */
  private static final int CONCURRENT_TRANSFERS = 8;

  private final Fleet fleet;
  private final String attemptId;
  private final Set<Endpoint> agents;
  private final Set<Endpoint> retiredAgents = new HashSet<>();
  private final Set<Endpoint> triedSpares = new HashSet<>();

  public AttemptAgents(Fleet fleet, String attemptId, Collection<Endpoint> agents) {
    this.fleet = fleet;
    this.attemptId = attemptId;
    this.agents = new LinkedHashSet<>(agents);
  }

  public Replies<Void> stopAttempt(boolean keepData) {
    return runOperation(agents, api -> api.stopAttempt(fleet.getGeneration(), attemptId, keepData));
  }

  Replies<Void> deleteProbeData(Collection<Endpoint> recipients, String primary) {
    return runOperation(
        recipients, api -> api.deleteProbeData(fleet.getGeneration(), attemptId, primary));
  }

  Replies<Void> retryProbeDataDeletion(Collection<Endpoint> recipients) {
    return runOperation(
        recipients, api -> api.retryProbeDataDeletion(fleet.getGeneration(), attemptId));
  }

  Replies<List<String>> retainData(Set<String> processes) {
    return runOperation(agents, api -> api.retainData(fleet.getGeneration(), attemptId, processes));
  }

  public Replies<Void> deleteAttempt() {
    return runOperation(agents, api -> api.deleteAttempt(fleet.getGeneration(), attemptId));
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
                        AttemptPlans.listPortNodes(settings, placement, agent)));
    replies.failures().keySet().forEach(fleet::recordFailure);
    return replies;
  }

  /**
   * Prepares the running attempt on the spare {@code agent}, and returns the address for {@code
   * process}. Until {@link #addAgent}, no poll reaches that agent, so it drops the attempt by
   * itself.
   */
  Endpoint prepareSpare(Endpoint agent, TrialSettings settings, String process)
      throws FailedCallException {
    if (!triedSpares.add(agent)) {
      deleteUnstartedAttempt(agent);
    }
    List<String> portNodes =
        List.of(Objects.requireNonNull(settings.indexProcesses().get(process)).node());
    return callApi(
            List.of(agent),
            JOIN_TIMEOUT,
            api -> api.prepareAttempt(fleet.getGeneration(), attemptId, settings, portNodes))
        .requireValue(agent, "Preparing a ledger node")
        .get(0);
  }

  /** An agent whose reply was late has the attempt nevertheless, and would refuse it again. */
  private void deleteUnstartedAttempt(Endpoint agent) throws FailedCallException {
    if (callApi(List.of(agent), JOIN_TIMEOUT, AgentApi::listAttempts)
        .requireValue(agent, "Listing the attempts")
        .stream()
        .anyMatch(listing -> listing.attemptId().equals(attemptId) && listing.plan() == null)) {
      callApi(
              List.of(agent),
              JOIN_TIMEOUT,
              api -> api.deleteAttempt(fleet.getGeneration(), attemptId))
          .requireSuccess("Deleting the unstarted attempt");
    }
  }

  void addAgent(Endpoint agent) {
    agents.add(agent);
  }

  /**
   * Omits the failures of {@code agent}, whose only process was replaced, from later operations on
   * all agents. It is probably unreachable or has an empty disk, and stops the attempt by itself.
   */
  void retireAgent(Endpoint agent) {
    retiredAgents.add(agent);
  }

  /** Includes the agents whose ledger node was replaced. */
  Set<Endpoint> getAgents() {
    return Set.copyOf(agents);
  }

  Replies<List<Endpoint>> listClusterNodes(TrialSettings settings) {
    return runOperation(agents, api -> api.listClusterNodes(settings));
  }

  Replies<Void> sendPlan(Collection<Endpoint> recipients, AttemptPlan plan) {
    return runOperation(recipients, api -> api.startAttempt(fleet.getGeneration(), plan));
  }

  /** Also keeps the agents from stopping the attempt for lack of contact. */
  @Override
  public Replies<AttemptStatus> pollStatuses() {
    return callApi(agents, STATUS_TIMEOUT, api -> api.getAttempt(attemptId));
  }

  /** The replacement of an agent's only process has already shown its loss. */
  @Override
  public boolean isLost(Endpoint agent) {
    return retiredAgents.contains(agent) || fleet.isLost(agent);
  }

  @Override
  public boolean hasAttempt(Endpoint agent) throws FailedCallException {
    return callApi(List.of(agent), OPERATION_TIMEOUT, AgentApi::listAttempts)
        .requireValue(agent, "Listing the attempts")
        .stream()
        .anyMatch(listing -> listing.attemptId().equals(attemptId));
  }

  @Override
  public List<SegmentId> listSegments(Endpoint agent) throws FailedCallException {
    return callApi(List.of(agent), STATUS_TIMEOUT, api -> api.listSegments(attemptId))
        .requireValue(agent, "Listing the segments");
  }

  @Override
  public void fetchSegment(Endpoint source, SegmentId id, Path file, Duration timeout)
      throws FailedCallException {
    fleet
        .callAgents(
            List.of(source), timeout, (agent, client) -> client.fetchSegment(attemptId, id, file))
        .requireSuccess("Fetching " + id.formatFileName());
  }

  /** Returns the result of {@link AgentApi#awaitChange}, or null if the call failed. */
  @Nullable Long awaitChange(Endpoint agent, long knownChangeCount) {
    return callApi(
            List.of(agent), STATUS_TIMEOUT, api -> api.awaitChange(attemptId, knownChangeCount))
        .values()
        .get(agent);
  }

  /** Leaves {@code invalidity} with the agents, for a later coordinator that adopts the attempt. */
  Replies<Void> publishAbort(Invalidity invalidity) {
    return callApi(
        agents,
        STATUS_TIMEOUT,
        api -> api.abortAttempt(fleet.getGeneration(), attemptId, invalidity));
  }

  /** Returns whether one of {@code recipients} confirms {@link AgentApi#probeLedgerMajority}. */
  boolean probeLedgerMajority(Collection<Endpoint> recipients, List<String> excludedNodes) {
    return callApi(
            recipients, JOIN_TIMEOUT, api -> api.probeLedgerMajority(attemptId, excludedNodes))
        .values()
        .containsValue(true);
  }

  @Override
  public Replies<List<Event>> readRetractions(List<Endpoint> recipients) {
    return callApi(recipients, LEDGER_READ_TIMEOUT, api -> api.readRetractions(attemptId));
  }

  Replies<Void> requestStop(Endpoint controllerAgent) {
    return callApi(
        List.of(controllerAgent),
        STATUS_TIMEOUT,
        api -> api.requestStop(fleet.getGeneration(), attemptId));
  }

  Replies<Void> confirmExternalStep(String step) {
    return callApi(agents, STATUS_TIMEOUT, api -> api.confirmExternalStep(attemptId, step));
  }

  /** Returns bytes by agent and process name. */
  Map<Endpoint, Map<String, Long>> measureDiskUsage() {
    return callApi(agents, OPERATION_TIMEOUT, api -> api.getDiskUsage(attemptId)).values();
  }

  @Override
  public Replies<List<Event>> readEvents() {
    return runOperation(agents, api -> new EventTransfer(api, attemptId).readEvents());
  }

  Replies<Void> fetchRecording(Endpoint source, Path directory) {
    return recordErrors(
        fleet.callAgents(
            List.of(source),
            TRANSFER_TIMEOUT,
            (agent, client) -> client.fetchRecording(attemptId, directory)));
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
    return recordErrors(omitRetiredFailures(replies));
  }

  private <T> Replies<T> runOperation(
      Collection<Endpoint> recipients, Function<AgentApi, CompletableFuture<T>> request) {
    return recordErrors(omitRetiredFailures(callApi(recipients, OPERATION_TIMEOUT, request)));
  }

  private <T> Replies<T> omitRetiredFailures(Replies<T> replies) {
    replies.failures().keySet().removeAll(retiredAgents);
    return replies;
  }

  /** Covers the errors that agents report. Heartbeats cover the agents that are unreachable. */
  private <T> Replies<T> recordErrors(Replies<T> replies) {
    replies
        .failures()
        .forEach(
            (agent, failure) -> {
              if (failure instanceof RpcException) {
                fleet.recordFailure(agent);
              }
            });
    return replies;
  }

  private <T> Replies<T> callApi(
      Collection<Endpoint> recipients,
      Duration timeout,
      Function<AgentApi, CompletableFuture<T>> request) {
    return fleet.callAgents(recipients, timeout, (agent, client) -> request.apply(client.getApi()));
  }
}
