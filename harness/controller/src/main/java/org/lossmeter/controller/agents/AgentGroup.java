package org.lossmeter.controller.agents;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * The agents that host the attempt's processes. An attempt outlasts a minority of its ledger nodes,
 * so no call depends on an agent that hosts nothing else, unless it targets such a node.
 */
public final class AgentGroup {
  /** How long an agent may take before the controller carries on without its reply. */
  public static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  /** How long a call waits for an optional agent once the required ones have replied. */
  private static final Duration OPTIONAL_REPLY_TIMEOUT = Duration.ofSeconds(2);

  private final Function<Endpoint, AgentPort> connector;
  private final Timers timers;
  private final Map<Endpoint, AgentPort> agents = new LinkedHashMap<>();

  /**
   * The optional agents that have missed a timeout and not replied since. No call waits for them.
   */
  private final Set<AgentPort> silentAgents = new HashSet<>();

  private AttemptPlan plan;

  public AgentGroup(AttemptPlan plan, Timers timers, Function<Endpoint, AgentPort> connector) {
    this.plan = plan;
    this.timers = timers;
    this.connector = connector;
    Stream.concat(plan.getAgents().stream(), plan.formerControllerAgents().stream())
        .forEach(agent -> agents.computeIfAbsent(agent, connector));
  }

  /** Adopts the ledger nodes of {@code newPlan}, and returns the agents that are new. */
  List<AgentPort> updatePlan(AttemptPlan newPlan) {
    plan = newPlan;
    return newPlan.getAgents().stream()
        .filter(agent -> !agents.containsKey(agent))
        .map(agent -> agents.computeIfAbsent(agent, connector))
        .toList();
  }

  public AgentPort getHost(String process) {
    return Objects.requireNonNull(agents.get(plan.getProcess(process).agent()), process);
  }

  public AgentPort getLocalAgent() {
    return getHost(Role.CONTROLLER.formatName(1));
  }

  /** Returns each agent that hosts one of {@code processes}, once. */
  public List<AgentPort> getHosts(Collection<String> processes) {
    return processes.stream().map(this::getHost).distinct().toList();
  }

  /** Returns the agents that host more than ledger nodes. */
  public List<AgentPort> listRequiredAgents() {
    return getHosts(listNonLedgerProcesses());
  }

  public List<AgentPort> getAll() {
    return plan.getAgents().stream().map(agents::get).toList();
  }

  public List<AgentPort> listFormerControllerAgents() {
    return plan.formerControllerAgents().stream().map(agents::get).toList();
  }

  public CompletableFuture<AttemptStatus> readLocalStatus() {
    return timers.awaitReply(getLocalAgent().getAttempt(), REPLY_TIMEOUT);
  }

  List<String> listProcesses(Role role) {
    return listNames(process -> process.role() == role);
  }

  public List<String> listNonLedgerProcesses() {
    return listNames(process -> process.role() != Role.LEDGER);
  }

  List<String> listHostedProcesses(AgentPort agent) {
    return listNames(process -> agent.equals(agents.get(process.agent())));
  }

  /** Returns a name of {@code agent} that a move of the controller does not change. */
  String getStableName(AgentPort agent) {
    return listHostedProcesses(agent).stream()
        .filter(name -> !name.equals(ControllerMoves.CONTROLLER))
        .findFirst()
        .orElse(ControllerMoves.CONTROLLER);
  }

  /** Like {@link #callAgents}, for every agent. Those that host only ledger nodes are optional. */
  public <T> CompletableFuture<Map<AgentPort, CompletableFuture<T>>> callAll(
      Function<AgentPort, CompletableFuture<T>> request) {
    return callAgents(listRequiredAgents(), getAll(), REPLY_TIMEOUT, request);
  }

  /**
   * Sends {@code request} to each of {@code recipients}. Waits up to {@code timeout} for those that
   * are {@code required}, and briefly for the others. Returns the replies, which may have failed
   * and, if optional, may be pending.
   */
  public <T> CompletableFuture<Map<AgentPort, CompletableFuture<T>>> callAgents(
      List<AgentPort> required,
      List<AgentPort> recipients,
      Duration timeout,
      Function<AgentPort, CompletableFuture<T>> request) {
    Map<AgentPort, CompletableFuture<T>> replies = new LinkedHashMap<>();
    for (AgentPort agent : recipients) {
      CompletableFuture<T> reply = request.apply(agent);
      reply.thenRun(() -> silentAgents.remove(agent));
      replies.put(agent, timers.awaitReply(reply, timeout));
    }
    return Futures.awaitAll(required.stream().map(replies::get))
        .exceptionally(failure -> null)
        .thenCompose(
            unused ->
                Futures.awaitAll(
                    replies.entrySet().stream()
                        .map(reply -> awaitOptionalReply(reply.getKey(), reply.getValue()))))
        .thenApply(unused -> replies);
  }

  /**
   * Tells the coordinator, through the local agent, that a fault step may follow. A slow agent is
   * awaited until it is lost, because an abort without a failed machine rules out a yes.
   */
  public CompletableFuture<Void> recordFaultStart() {
    return timers.callWithRetries(
        "recording the start of the fault",
        HarnessFailureRules.AGENT_LEASE,
        () -> timers.awaitReply(getLocalAgent().recordFaultStart(), REPLY_TIMEOUT));
  }

  /** Has every reachable agent kill its workers and release their unsent reservations. */
  public CompletableFuture<?> finishWorkers() {
    return timers.collectConfirmations(
        getHosts(listProcesses(Role.WORKER)), REPLY_TIMEOUT, AgentPort::finishWorkers);
  }

  private CompletableFuture<?> awaitOptionalReply(AgentPort agent, CompletableFuture<?> reply) {
    return silentAgents.contains(agent)
        ? Futures.createCompleted()
        : timers
            .awaitReply(reply.handle((value, failure) -> true), OPTIONAL_REPLY_TIMEOUT)
            .exceptionally(timeout -> silentAgents.add(agent));
  }

  private List<String> listNames(Predicate<ProcessPlan> condition) {
    return plan.processes().stream().filter(condition).map(ProcessPlan::name).toList();
  }
}
