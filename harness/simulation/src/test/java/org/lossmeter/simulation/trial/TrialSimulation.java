package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Endpoint;
import org.lossmeter.controller.TrialController;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.Scheduler;
import org.lossmeter.load.WorkerApi;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.database.InjectedBug;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedNode;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedNetwork;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * One seeded trial of the production controller, database nodes, failover manager and checker, with
 * simulated workers, agents and ledger. After the result, the cluster runs until nothing changes.
 */
final class TrialSimulation {
  private static final int MEMTABLE_BYTES = 1_000;
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(2);
  private static final long TIME_LIMIT_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** Equal seeds give equal summaries. */
  record Summary(
      Verdict verdict,
      List<Reason> reasons,
      List<Verdict> roundVerdicts,
      long loadMillis,
      long eventCount,
      int ackCount,
      int promotionCount) {}

  private final long seed;
  private final Function<Simulator, Scenario> scenarioSource;
  private final TrialMutation mutation;
  private final Simulator simulator;
  private final Scenario scenario;
  private final SimulatedCluster<SimulatedNode> cluster;
  private final GroundTruth truth;
  private final TrialEnvironment environment;
  private final SimulatedRecording recording;
  private final Map<Endpoint, SimulatedAgent> agents = new HashMap<>();
  private final Map<String, SimulatedWorker> workers = new HashMap<>();
  private TrialResult result;

  private TrialSimulation(
      long seed, Function<Simulator, Scenario> scenarioSource, TrialMutation mutation) {
    this.seed = seed;
    this.scenarioSource = scenarioSource;
    this.mutation = mutation;
    simulator = new Simulator(seed);
    scenario = scenarioSource.apply(simulator);
    TrialSettings settings = scenario.settings();
    int maxLatencyMillis = simulator.drawElement(List.of(1, 5, 30));
    cluster =
        new SimulatedCluster<>(
            SimulatedNode::new,
            simulator,
            new SimulatedNetwork(simulator, () -> simulator.drawNanos(maxLatencyMillis)),
            new SimulatedCluster.Options(
                settings,
                settings.countProcesses(Role.DATABASE),
                MEMTABLE_BYTES,
                COMMAND_TIMEOUT,
                InjectedBug.NONE));
    truth = new GroundTruth(simulator, settings.fault().steps());
    AttemptPlan plan = drawPlan(mutation.alterSettings(scenario));
    environment =
        new TrialEnvironment(plan, cluster, new LinkedHashMap<>(), new SimulatedLedger(), truth);
    recording = new SimulatedRecording(environment);
    for (ProcessPlan process : plan.processes()) {
      environment
          .processes()
          .put(
              process.name(),
              new SupervisedProcess(
                  simulator, process, incarnation -> launchProcess(process, incarnation)));
    }
    plan.getAgents().forEach(agent -> agents.put(agent, new SimulatedAgent(environment, agent)));
  }

  static Summary runSeed(long seed, boolean severalRounds, TrialMutation mutation) {
    return runSeed(
        seed, simulator -> new ScenarioGenerator(simulator).drawScenario(severalRounds), mutation);
  }

  /** A failure's message names the seed, the violated invariant and the scenario. */
  static Summary runSeed(
      long seed, Function<Simulator, Scenario> scenarioSource, TrialMutation mutation) {
    TrialSimulation simulation = new TrialSimulation(seed, scenarioSource, mutation);
    try {
      return simulation.runTrial();
    } catch (IOException | RuntimeException | AssertionError e) {
      throw new AssertionError(
          "Seed " + seed + ": " + e.getMessage() + "\n" + simulation.describeRun(), e);
    }
  }

  private void startProcesses() {
    environment.processes().values().forEach(SupervisedProcess::launchProcess);
    for (Scenario.Failure failure : scenario.unplannedFailures()) {
      simulator.scheduleTask(
          failure.startMillis() * Simulator.MILLISECOND, () -> injectFailure(failure));
    }
  }

  private Summary runTrial() throws IOException {
    startProcesses();
    runUntil(() -> recording.getCommitted() != null);
    Recording committed = mutation.alterRecording(recording.getCommitted());
    result = Reconciler.reconcile(committed);
    runUntilUnchanged();

    new TrialChecker(scenario, truth, cluster.listPrimaries(), this::replayTrial)
        .checkResult(result, committed, mutation::alterVerdict);
    return new Summary(
        result.verdict(),
        result.reasons(),
        result.rounds().stream().map(TrialResult.Round::verdict).toList(),
        result.trial().observations().totalLoad().millis(),
        simulator.getEventCount(),
        truth.getAcks().size(),
        truth.listPromotions().size() - 1);
  }

  private GroundTruth replayTrial(long cutNanos, long untilNanos) throws IOException {
    TrialSimulation replay = new TrialSimulation(seed, scenarioSource, mutation);
    replay.simulator.scheduleTask(cutNanos, replay::isolateController);
    replay.startProcesses();
    replay.runUntil(() -> replay.simulator.getNowNanos() >= untilNanos);
    return replay.truth;
  }

  private void isolateController() {
    Stream.concat(
            agents.keySet().stream().map(Endpoint::host), environment.processes().keySet().stream())
        .forEach(
            host ->
                environment
                    .getPath(ControllerLinks.CONTROLLER, host)
                    .addFault(IoPath.FaultKind.STALL, 0));
  }

  private AttemptPlan drawPlan(TrialSettings settings) {
    int machineCount = simulator.drawElement(List.of(1, 4));
    List<ProcessPlan> processes = new ArrayList<>();
    for (Role role : Role.values()) {
      for (int number = 1; number <= settings.countProcesses(role); number++) {
        String machine = "machine-" + simulator.getRandom().nextInt(machineCount);
        processes.add(
            new ProcessPlan(
                role.formatName(number),
                role,
                number,
                new Endpoint(machine, 1),
                new Endpoint(machine, 2 + processes.size())));
      }
    }
    return new AttemptPlan("attempt", "token", Map.of(), settings, processes, List.of(), 0);
  }

  private SimulatedProcess launchProcess(ProcessPlan plan, int incarnation) {
    return switch (plan.role()) {
      case CONTROLLER -> launchController(plan);
      case DATABASE -> cluster.getNode(plan.name()).startProcess();
      case FAILOVER_MANAGER -> cluster.getManager().startProcess();
      case LEDGER -> new SimulatedProcess(simulator);
      case WORKER -> {
        SimulatedWorker worker = new SimulatedWorker(environment, plan, incarnation);
        workers.put(plan.name(), worker);
        yield worker.getProcess();
      }
    };
  }

  private SimulatedProcess launchController(ProcessPlan plan) {
    SimulatedProcess process = new SimulatedProcess(simulator);
    ControllerLinks links = new ControllerLinks(environment, process);
    Scheduler scheduler =
        new Scheduler() {
          @Override
          public long getNanos() {
            return process.readClockNanos();
          }

          @Override
          public void scheduleTask(Duration delay, Runnable task) {
            process.scheduleTask(delay.toNanos(), task);
          }
        };
    ControllerPorts ports =
        new ControllerPorts(
            scheduler,
            links.createClient(LedgerPort.class, SimulatedLedger.HOST, environment::ledger),
            new SimulatedClusterPort(environment, links),
            agent ->
                links.createClient(
                    AgentPort.class, agent.host(), () -> mutation.alterAgent(agents.get(agent))),
            worker -> links.createClient(WorkerApi.class, worker, () -> workers.get(worker)),
            links.createClient(RecordingPort.class, plan.agent().host(), () -> recording),
            agents.get(plan.agent()));
    process.scheduleTask(0, new TrialController(environment.plan(), ports)::runAttempt);
    return process;
  }

  private void injectFailure(Scenario.Failure failure) {
    SupervisedProcess target = environment.processes().get(failure.process());
    if (failure.pauseMillis() == 0) {
      target.killProcess(true);
    } else {
      target.getProcess().pause(failure.pauseMillis() * Simulator.MILLISECOND);
    }
  }

  /** Runs until no node's status has changed for longer than any timeout of the manager. */
  private void runUntilUnchanged() throws IOException {
    long intervalNanos =
        scenario
            .settings()
            .failover()
            .detectionTimeout()
            .multipliedBy(2)
            .plus(COMMAND_TIMEOUT)
            .toNanos();
    List<NodeStatus> statuses;
    do {
      statuses = listStatuses();
      long endNanos = simulator.getNowNanos() + intervalNanos;
      runUntil(() -> simulator.getNowNanos() >= endNanos);
    } while (!statuses.equals(listStatuses()));
  }

  private List<NodeStatus> listStatuses() {
    return cluster.getNodes().stream()
        .filter(SimulatedServer::isRunning)
        .map(SimulatedServer::getStatus)
        .toList();
  }

  private void runUntil(BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      if (simulator.getNowNanos() > TIME_LIMIT_NANOS * scenario.settings().fault().count()) {
        throw new AssertionError(
            "the trial did not end within " + Duration.ofNanos(TIME_LIMIT_NANOS) + " per round");
      }
      simulator.runNextEvent();
      for (SimulatedServer node : cluster.getNodes()) {
        truth.observeNode(node);
      }
    }
  }

  private String describeRun() {
    List<Object> lines = new ArrayList<>();
    lines.add(scenario);
    lines.add("load start: " + truth.getLoadStartNanos() / Simulator.MILLISECOND + " ms");
    lines.add(
        "steps (ms): "
            + truth.getDisruptionNanos().stream().map(TimeUnit.NANOSECONDS::toMillis).toList());
    lines.add("promotions: " + truth.listPromotions());
    if (result != null) {
      lines.add(
          "result: " + result.verdict() + " " + result.lossBounds() + " " + result.reasonDetails());
      Observations observations = result.trial().observations();
      lines.addAll(observations.roles());
      lines.addAll(observations.rounds());
    }
    return lines.stream().map(Object::toString).collect(Collectors.joining("\n"));
  }
}
