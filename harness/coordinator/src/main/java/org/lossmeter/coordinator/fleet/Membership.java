package org.lossmeter.coordinator.fleet;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Failures;
import org.lossmeter.control.AgentClient;
import org.lossmeter.coordinator.fleet.MachineStatus.State;

/**
 * The machines of a run while its inventory changes. A removed machine stays a member, because it
 * may hold an attempt that the campaign must collect before its seal. An added one becomes a member
 * only once its agent has accepted this run. Thread-safe.
 */
final class Membership {
  /** An added machine that is no member yet. */
  private static final class Candidate {
    final Machine machine;
    boolean requestPending;
    String refusal = "";

    Candidate(Machine machine) {
      this.machine = machine;
    }

    MachineStatus getStatus() {
      return new MachineStatus(machine.getEndpoint(), State.JOINING, refusal);
    }
  }

  private final Function<Endpoint, AgentClient> connector;
  private final Reservations reservations;
  private final Consumer<String> log;
  private final Map<Endpoint, Candidate> candidates = new LinkedHashMap<>();
  private final Map<Endpoint, MachineStatus> removedStatuses = new HashMap<>();

  /** By attempt ID, the agents that may hold evidence which has not been collected. */
  private final Map<String, Set<Endpoint>> heldAgents = new HashMap<>();

  /** Replaced on every change, so that readers need no lock. */
  private volatile Map<Endpoint, Machine> members;

  Membership(
      List<Endpoint> agents,
      Function<Endpoint, AgentClient> connector,
      Reservations reservations,
      Consumer<String> log) {
    this.connector = connector;
    this.reservations = reservations;
    this.log = log;
    Map<Endpoint, Machine> machines = new LinkedHashMap<>();
    agents.forEach(agent -> machines.put(agent, new Machine(agent, connector.apply(agent))));
    this.members = machines;
  }

  Collection<Machine> listMembers() {
    return members.values();
  }

  @Nullable Machine findMember(Endpoint agent) {
    return members.get(agent);
  }

  /** Returns the statuses of the added machines that are no members, and of the removed ones. */
  synchronized Map<Endpoint, MachineStatus> listChanges() {
    Map<Endpoint, MachineStatus> statuses = new LinkedHashMap<>(removedStatuses);
    candidates.forEach((agent, candidate) -> statuses.put(agent, candidate.getStatus()));
    return statuses;
  }

  /**
   * Moves towards {@code agents}. Call it periodically, also while they stay the same.
   *
   * @param joinRun asks an agent to accept this run
   */
  synchronized void applyInventory(
      List<Endpoint> agents, Function<AgentClient, CompletableFuture<Void>> joinRun) {
    Set<Endpoint> listed = Set.copyOf(agents);
    for (Endpoint agent : List.copyOf(candidates.keySet())) {
      if (!listed.contains(agent)) {
        Machine machine = Objects.requireNonNull(candidates.remove(agent)).machine;
        if (!members.containsKey(agent)) {
          machine.getClient().close();
        }
      }
    }
    for (Machine machine : members.values()) {
      if (!listed.contains(machine.getEndpoint())) {
        drainMachine(machine);
      }
    }
    for (Endpoint agent : agents) {
      Machine member = members.get(agent);
      if (member == null || member.isReleased()) {
        requestJoin(
            candidates.computeIfAbsent(
                agent,
                absent ->
                    new Candidate(
                        member != null ? member : new Machine(agent, connector.apply(agent)))),
            joinRun);
      } else if (member.isRemoved()) {
        addMember(member);
      }
    }
  }

  synchronized void holdAgents(String attemptId, Set<Endpoint> agents) {
    if (agents.isEmpty()) {
      heldAgents.remove(attemptId);
    } else {
      heldAgents.put(attemptId, Set.copyOf(agents));
    }
  }

  synchronized void closeClients() {
    members.values().forEach(machine -> machine.getClient().close());
    candidates.values().forEach(candidate -> candidate.machine.getClient().close());
    candidates.clear();
  }

  private void drainMachine(Machine machine) {
    Endpoint agent = machine.getEndpoint();
    machine.markRemoved();
    // The scheduler may be about to reserve it, from a list of machines that predates the removal.
    boolean drained =
        removedStatuses.containsKey(agent)
            && reservations.isIdle(agent)
            && heldAgents.values().stream().noneMatch(agents -> agents.contains(agent));
    if (drained && machine.isLost()) {
      machine.markReleased();
    }
    MachineStatus status =
        drained
            ? new MachineStatus(agent, State.DRAINED, "you can switch it off")
            : new MachineStatus(
                agent,
                State.DRAINING,
                "it was removed from the inventory, and gets no new attempt");
    if (!status.equals(removedStatuses.put(agent, status))) {
      log.accept(status.formatLine());
    }
  }

  private void requestJoin(
      Candidate candidate, Function<AgentClient, CompletableFuture<Void>> joinRun) {
    if (!candidate.requestPending) {
      candidate.requestPending = true;
      joinRun
          .apply(candidate.machine.getClient())
          .whenCompleteAsync((none, failure) -> recordReply(candidate, failure));
    }
  }

  private synchronized void recordReply(Candidate candidate, @Nullable Throwable failure) {
    candidate.requestPending = false;
    Endpoint agent = candidate.machine.getEndpoint();
    if (!candidate.equals(candidates.get(agent))) {
      return;
    }
    if (failure == null) {
      candidates.remove(agent);
      addMember(candidate.machine);
      return;
    }
    String refusal = "it cannot be used yet: " + Failures.describeFailure(failure);
    if (!refusal.equals(candidate.refusal)) {
      candidate.refusal = refusal;
      log.accept(candidate.getStatus().formatLine());
    }
  }

  private void addMember(Machine machine) {
    Map<Endpoint, Machine> extended = new LinkedHashMap<>(members);
    extended.put(machine.getEndpoint(), machine);
    members = extended;
    removedStatuses.remove(machine.getEndpoint());
    machine.markListed();
    log.accept("Machine " + machine.getEndpoint() + " was added to the campaign.");
  }
}
