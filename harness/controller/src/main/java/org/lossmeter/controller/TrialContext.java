package org.lossmeter.controller;

import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.agents.EventCollector;
import org.lossmeter.controller.agents.MachineMonitor;
import org.lossmeter.controller.agents.ProcessMonitor;
import org.lossmeter.controller.agents.ProgressReporter;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.cluster.RoleMonitor;
import org.lossmeter.controller.cluster.ServerChangeMonitor;
import org.lossmeter.controller.load.WorkerGroup;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.ProcessPlan;

/** The components that every phase of an attempt shares. */
public record TrialContext(
    AttemptPlan plan,
    Timers timers,
    LoadClock clock,
    ControllerLog log,
    AgentGroup agents,
    ProcessMonitor processMonitor,
    MachineMonitor machines,
    EventCollector events,
    WorkerGroup workers,
    ClusterPort cluster,
    RoleMonitor monitor,
    ServerChangeMonitor serverChanges,
    ProgressReporter progress) {

  static TrialContext create(
      AttemptPlan plan, ControllerPorts ports, Consumer<Throwable> failureHandler) {
    Timers timers = new Timers(ports.scheduler(), failureHandler);
    LoadClock clock = new LoadClock(timers);
    ControllerLog log = new ControllerLog(ports.ledger(), ports.recording(), clock);
    WorkerGroup workers = new WorkerGroup(plan, timers, clock, ports.workers());
    AgentGroup agents = new AgentGroup(plan, timers, ports.agents());
    ProcessMonitor processMonitor = new ProcessMonitor(plan, agents, timers, clock, log);
    return new TrialContext(
        plan,
        timers,
        clock,
        log,
        agents,
        processMonitor,
        new MachineMonitor(plan, agents, processMonitor, timers, clock),
        new EventCollector(agents, timers, clock, log),
        workers,
        ports.cluster(),
        new RoleMonitor(plan, ports.cluster(), timers, clock, log),
        new ServerChangeMonitor(ports.cluster(), timers, log),
        new ProgressReporter(
            ports.progress(), () -> workers.getHistory().createSample(clock.getMillis())));
  }

  /** Returns the agent of each process. */
  public Map<String, String> describePlacement() {
    return plan.processes().stream()
        .collect(Collectors.toMap(ProcessPlan::name, process -> process.agent().toString()));
  }

  public FailoverSettings getFailoverSettings() {
    return plan.settings().failover();
  }
}
