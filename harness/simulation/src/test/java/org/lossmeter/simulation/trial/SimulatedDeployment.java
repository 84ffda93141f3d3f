package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.TrialController;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.load.WorkerApi;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedManager;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** Creates the machines of one attempt and launches its processes on them. */
final class SimulatedDeployment {
  static final String RECORDING_HOST = "recording";

  private final Simulator simulator;
  private final TrialMutation mutation;
  private final TrialEnvironment environment;
  private final SimulatedRecording recording;
  private final FailureInjector injector;
  private final Map<String, SimulatedWorker> workers = new HashMap<>();

  SimulatedDeployment(
      Simulator simulator, Scenario scenario, TrialMutation mutation, String attemptId) {
    this.simulator = simulator;
    this.mutation = mutation;
    SimulatedCluster<?> cluster = scenario.database().createCluster(simulator, scenario.settings());
    TrialSettings settings = mutation.alterSettings(scenario);
    AttemptPlan plan =
        new AttemptPlan(
            attemptId,
            "token",
            scenario.labels(),
            settings,
            scenario.layout().placeProcesses(simulator, settings),
            List.of(),
            0);
    SimulatedLedger ledger = new SimulatedLedger(simulator, settings.ledger().quorumTimeout());
    environment =
        new TrialEnvironment(
            plan,
            cluster,
            new LinkedHashMap<>(),
            new LinkedHashMap<>(),
            ledger,
            new GroundTruth(simulator, ledger, RoundDraw.drawRound(scenario.settings(), 1).steps()),
            new FailureHistory(simulator, plan));
    recording = new SimulatedRecording(environment, mutation);
    injector = new FailureInjector(environment, scenario);
    plan.processes().forEach(process -> addProcess(plan, process));
    plan.getAgents()
        .forEach(
            agent -> environment.machines().put(agent, new SimulatedMachine(environment, agent)));
    // A failed ledger machine causes further calls, which must not shift the later calls' draws.
    cluster.getNetwork().fixLatency(ControllerLinks.CONTROLLER, RECORDING_HOST);
    plan.getProcesses(Role.LEDGER)
        .forEach(
            node ->
                cluster.getNetwork().fixLatency(ControllerLinks.CONTROLLER, node.agent().host()));
  }

  TrialEnvironment getEnvironment() {
    return environment;
  }

  void startProcesses() {
    environment.processes().values().forEach(SupervisedProcess::launchProcess);
    injector.scheduleFailures();
  }

  /** The ledger accepts nothing more from the previous controller, so that one is simply killed. */
  void moveController(AttemptPlan newPlan) {
    environment
        .failures()
        .recordControllerMove(newPlan.getProcess(ControllerLinks.CONTROLLER).agent());
    environment.processes().get(ControllerLinks.CONTROLLER).retireProcess();
    addProcess(newPlan, newPlan.getProcess(ControllerLinks.CONTROLLER)).launchProcess();
    environment.machines().values().forEach(SimulatedMachine::updatePartition);
  }

  void isolateController() {
    List<String> hosts = new ArrayList<>(environment.processes().keySet());
    environment.machines().keySet().forEach(agent -> hosts.add(agent.host()));
    hosts.add(RECORDING_HOST);
    hosts.forEach(
        host ->
            environment
                .getPath(ControllerLinks.CONTROLLER, host)
                .addFault(IoPath.FaultKind.STALL, 0));
  }

  private SupervisedProcess addProcess(AttemptPlan plan, ProcessPlan process) {
    SupervisedProcess supervised =
        new SupervisedProcess(
            simulator, process, incarnation -> launchProcess(plan, process, incarnation));
    environment.processes().put(process.name(), supervised);
    return supervised;
  }

  private SimulatedProcess launchProcess(AttemptPlan plan, ProcessPlan process, int incarnation) {
    return switch (process.role()) {
      case CONTROLLER -> launchController(plan);
      case DATABASE -> environment.cluster().getNode(process.name()).startProcess();
      case FAILOVER_MANAGER -> {
        SimulatedManager manager = environment.cluster().getManager();
        SimulatedAgent agent = environment.getMachine(process.name()).getAgent();
        manager.setDetectionListener(
            (node, details) ->
                agent.appendEvent(
                    new Event(process.name(), EventKinds.FAILURE_DETECTED, node, details)
                        .withMillis(simulator.getNowMillis())));
        yield manager.startProcess();
      }
      case LEDGER -> new SimulatedProcess(simulator, 0);
      case WORKER -> {
        SimulatedWorker worker = new SimulatedWorker(environment, process, incarnation);
        workers.put(process.name(), worker);
        yield worker.getProcess();
      }
    };
  }

  private SimulatedProcess launchController(AttemptPlan plan) {
    SimulatedProcess process = new SimulatedProcess(simulator);
    ControllerLinks links = new ControllerLinks(environment, process, injector::handleRequest);
    SimulatedLedger ledger = environment.ledger();
    ControllerPorts ports =
        new ControllerPorts(
            new ProcessScheduler(process),
            ledger.createSession(
                links.createClient(LedgerPort.class, SimulatedLedger.HOST, ledger, () -> ledger),
                process),
            new SimulatedClusterPort(environment, links),
            agent -> {
              SimulatedMachine machine = environment.machines().get(agent);
              return links.createClient(
                  AgentPort.class,
                  agent.host(),
                  machine,
                  () -> mutation.alterAgent(machine.getAgent()));
            },
            worker ->
                links.createClient(
                    WorkerApi.class,
                    worker,
                    environment.processes().get(worker),
                    () -> workers.get(worker)),
            links.createClient(
                RecordingPort.class,
                RECORDING_HOST,
                environment.processes().get(ControllerLinks.CONTROLLER),
                () -> recording),
            environment.getMachine(ControllerLinks.CONTROLLER).getAgent());
    process.scheduleTask(0, new TrialController(plan, ports)::runAttempt);
    return process;
  }
}
