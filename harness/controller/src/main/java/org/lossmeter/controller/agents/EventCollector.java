package org.lossmeter.controller.agents;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogSequence;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.process.Uptime;
import org.lossmeter.settings.Role;

/**
 * Fetches the agents' events, with the load's times. If a transfer fails, the result has that
 * agent's previous one, and an {@link EventKinds#EVENTS_MISSING} for each of its {@code reporters}.
 */
public final class EventCollector {
  private static final String MANAGER = Role.FAILOVER_MANAGER.formatName(1);
  private static final Set<String> MANAGER_KINDS =
      Set.of(EventKinds.PROMOTION, EventKinds.COMMAND_FAILED);

  private final AgentGroup agents;
  private final Timers timers;
  private final LoadClock clock;
  private final ControllerLog log;

  /** The processes whose events a rule needs: the workers and the built-in manager. */
  private final List<String> reporters;

  private final Map<AgentPort, Machine> machines = new LinkedHashMap<>();

  private final LogSequence<ManagerEvents> managerLog;
  private final List<Event> savedManagerEvents = new ArrayList<>();

  /** The time until which earlier controllers had saved every event of the manager. */
  private long recoveredMillis;

  /** The manager's events since the previous entry. They outlast its machine and the controller. */
  record ManagerEvents(List<Event> events, long completeMillis) {}

  private static final class Machine {
    final AgentPort agent;
    final MachineClock clock;
    List<Event> events = List.of();

    /** The time until which {@link #events} is complete. */
    long completeMillis;

    Machine(AgentPort agent, MachineClock clock) {
      this.agent = agent;
      this.clock = clock;
    }

    CompletableFuture<Void> transferEvents(long requestMillis) {
      return clock
          .measureOrigin()
          .thenCompose(this::fetchEvents)
          .thenAccept(fetched -> replaceEvents(fetched, requestMillis));
    }

    private CompletableFuture<List<Event>> fetchEvents(Uptime origin) {
      return agent
          .readEvents(origin)
          .thenApply(
              read -> read.stream().map(event -> clock.convertEvent(event, origin)).toList());
    }

    private void replaceEvents(List<Event> fetched, long requestMillis) {
      if (requestMillis >= completeMillis) {
        events = fetched;
        completeMillis = requestMillis;
      }
    }
  }

  public EventCollector(AgentGroup agents, Timers timers, LoadClock clock, ControllerLog log) {
    this.agents = agents;
    this.timers = timers;
    this.clock = clock;
    this.log = log;
    this.managerLog = new LogSequence<>(log, "manager-events/", ManagerEvents.class);
    this.reporters =
        Stream.concat(
                agents.listProcesses(Role.WORKER).stream(),
                agents.listNonLedgerProcesses().stream().filter(MANAGER::equals))
            .toList();
  }

  /**
   * Must precede every read, and requires a running clock. No rule reads the events of a machine
   * that hosts only ledger nodes, so its clock is sampled only when they are read.
   */
  public void startSamplingClocks() {
    agents.listRequiredAgents().forEach(agent -> getMachine(agent).clock.startSampling());
    for (ManagerEvents saved : managerLog.recoverValues()) {
      savedManagerEvents.addAll(saved.events());
      recoveredMillis = Math.min(saved.completeMillis(), clock.getMillis());
    }
  }

  public CompletableFuture<List<Event>> readAllEvents() {
    long requestMillis = clock.getMillis();
    return fetchEvents(agents.listRequiredAgents(), agents.getAll())
        .thenApply(unused -> listEvents(agents.getAll(), requestMillis));
  }

  /** Updates the events of the machines that host a worker or the built-in manager. */
  public CompletableFuture<?> fetchWorkerEvents() {
    return fetchRoundEvents(agents.getHosts(reporters));
  }

  /** Updates the events of every machine that hosts more than ledger nodes. */
  public CompletableFuture<?> fetchRequiredEvents() {
    return fetchRoundEvents(agents.listRequiredAgents());
  }

  private CompletableFuture<?> fetchRoundEvents(List<AgentPort> sources) {
    CompletableFuture<?> transfer = fetchEvents(sources, sources);
    if (reporters.contains(MANAGER)) {
      timers.superviseTask(transfer.thenCompose(unused -> saveManagerEvents()));
    }
    return transfer;
  }

  /** Returns what {@link #fetchWorkerEvents} has so far, which should reach {@code untilMillis}. */
  public List<Event> listWorkerEvents(long untilMillis) {
    return listEvents(agents.getHosts(reporters), untilMillis);
  }

  /** Like {@link #listWorkerEvents}, for the other machines of {@link #fetchRequiredEvents}. */
  public List<Event> listOtherEvents(long untilMillis) {
    List<Event> events = new ArrayList<>();
    for (AgentPort agent : agents.listRequiredAgents()) {
      if (!agents.getHosts(reporters).contains(agent)) {
        Machine machine = getMachine(agent);
        events.addAll(machine.events);
        if (machine.completeMillis < untilMillis) {
          events.add(createGap(/* process= */ "", machine.completeMillis));
        }
      }
    }
    return events;
  }

  private static Event createGap(String process, long completeMillis) {
    return new Event(Role.CONTROLLER.formatName(1), EventKinds.EVENTS_MISSING, process, Map.of())
        .withMillis(completeMillis);
  }

  private CompletableFuture<?> saveManagerEvents() {
    Machine machine = getMachine(agents.getHost(MANAGER));
    List<Event> added =
        machine.events.stream()
            .filter(
                event -> event.source().startsWith(MANAGER) && MANAGER_KINDS.contains(event.kind()))
            .skip(savedManagerEvents.size())
            .toList();
    savedManagerEvents.addAll(added);
    return managerLog.appendValue(
        new ManagerEvents(added, Math.max(machine.completeMillis, recoveredMillis)));
  }

  private CompletableFuture<?> fetchEvents(List<AgentPort> required, List<AgentPort> recipients) {
    long requestMillis = clock.getMillis();
    return agents.callAgents(
        required,
        recipients,
        AgentGroup.REPLY_TIMEOUT,
        agent -> getMachine(agent).transferEvents(requestMillis));
  }

  private List<Event> listEvents(List<AgentPort> sources, long untilMillis) {
    List<Event> events = new ArrayList<>();
    sources.forEach(agent -> events.addAll(getMachine(agent).events));
    for (String reporter : reporters) {
      Machine machine = getMachine(agents.getHost(reporter));
      long fetchedMillis = machine.completeMillis;
      if (reporter.equals(MANAGER) && fetchedMillis == 0) {
        events.addAll(savedManagerEvents);
        fetchedMillis = recoveredMillis;
      }
      long completeMillis = Math.min(fetchedMillis, machine.clock.findMeasuredEndMillis());
      if (completeMillis < untilMillis) {
        events.add(createGap(reporter, completeMillis));
      }
    }
    return events;
  }

  private Machine getMachine(AgentPort agent) {
    return machines.computeIfAbsent(
        agent,
        absent ->
            new Machine(
                agent, new MachineClock(agent, agents.getStableName(agent), timers, clock, log)));
  }
}
