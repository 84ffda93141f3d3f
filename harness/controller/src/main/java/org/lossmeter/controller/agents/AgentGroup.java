package org.lossmeter.controller.agents;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** The agents that host the attempt's processes. */
public final class AgentGroup {
  /** How long an agent may take before the controller carries on without its reply. */
  public static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private final AttemptPlan plan;
  private final Timers timers;
  private final Map<Endpoint, AgentPort> agents = new LinkedHashMap<>();

  public AgentGroup(AttemptPlan plan, Timers timers, Function<Endpoint, AgentPort> connector) {
    this.plan = plan;
    this.timers = timers;
    plan.getAgents().forEach(agent -> agents.put(agent, connector.apply(agent)));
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

  public List<AgentPort> getAll() {
    return List.copyOf(agents.values());
  }

  public CompletableFuture<AttemptStatus> readLocalStatus() {
    return timers.awaitReply(getLocalAgent().getAttempt(), REPLY_TIMEOUT);
  }

  /**
   * Returns the processes of every agent that replies, by name, and renews the attempt's leases.
   */
  public CompletableFuture<Map<String, ProcessStatus>> listProcesses() {
    return timers
        .collectReplies(getAll(), REPLY_TIMEOUT, AgentPort::getAttempt)
        .thenApply(
            replies -> {
              Map<String, ProcessStatus> processes = new TreeMap<>();
              replies
                  .values()
                  .forEach(
                      status ->
                          status
                              .processes()
                              .forEach(process -> processes.put(process.name(), process)));
              return processes;
            });
  }

  /** Tells the coordinator, through the local agent, that a fault step may follow. */
  public CompletableFuture<Void> recordFaultStart() {
    return timers.callWithRetries(
        "recording the start of the fault",
        REPLY_TIMEOUT,
        () -> timers.awaitReply(getLocalAgent().recordFaultStart(), REPLY_TIMEOUT));
  }

  /** Leaves {@code loss} with every reachable agent. */
  public CompletableFuture<?> recordRoundLoss(LossBounds loss) {
    return timers.collectConfirmations(
        getAll(), REPLY_TIMEOUT, agent -> agent.recordRoundLoss(loss));
  }

  /** Has every reachable agent kill its workers and release their unsent reservations. */
  public CompletableFuture<?> finishWorkers() {
    List<String> workers = plan.getProcesses(Role.WORKER).stream().map(ProcessPlan::name).toList();
    return timers.collectConfirmations(getHosts(workers), REPLY_TIMEOUT, AgentPort::finishWorkers);
  }

  /** Returns the events of every agent that replies, on the clock that reads {@code nowMillis}. */
  public CompletableFuture<List<Event>> readEvents(long nowMillis) {
    return timers
        .collectReplies(getAll(), REPLY_TIMEOUT, AgentPort::readEvents)
        .thenApply(
            replies ->
                replies.values().stream()
                    .flatMap(List::stream)
                    .map(event -> event.shiftMillis(nowMillis))
                    .toList());
  }
}
