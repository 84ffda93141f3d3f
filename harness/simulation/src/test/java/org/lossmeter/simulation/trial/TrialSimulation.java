package org.lossmeter.simulation.trial;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Event;
import org.lossmeter.coordinator.attempt.CollectionSimulation;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * One seeded attempt of the production controller, failover manager and checker, with simulated
 * workers, agents, coordinator and ledger. After the result, the cluster runs until nothing
 * changes.
 */
final class TrialSimulation {
  private static final long TIME_LIMIT_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** The coordinator's deadline ends an attempt whose machines have failed. */
  private static final long DEADLINE_LIMIT_NANOS = TimeUnit.HOURS.toNanos(3);

  /**
   * What an attempt that satisfied every invariant produced.
   *
   * @param nonExemptLossRounds see {@link FailureHistory#countNonExemptRounds}
   * @param collection null if the attempt committed a recording
   */
  record Summary(
      Recording recording,
      TrialResult result,
      GroundTruth truth,
      List<MachineFailure> machineFailures,
      int nonExemptLossRounds,
      long eventCount,
      Scenario scenario,
      SegmentList segments,
      RecordedState recordedState,
      CollectionSimulation collection) {
    List<Verdict> roundVerdicts() {
      return SampleChecker.listVerdicts(result);
    }
  }

  private final long seed;
  private final Function<Simulator, Scenario> scenarioSource;
  private final TrialMutation mutation;
  private final Simulator simulator;
  private final Scenario scenario;
  private final SimulatedCluster<?> cluster;
  private final GroundTruth truth;
  private final TrialEnvironment environment;
  private final SimulatedDeployment deployment;
  private TrialResult result;
  private CollectionSimulation collection;
  private List<Event> events = List.of();

  private TrialSimulation(
      long seed, Function<Simulator, Scenario> scenarioSource, TrialMutation mutation) {
    this.seed = seed;
    this.scenarioSource = scenarioSource;
    this.mutation = mutation;
    simulator = new Simulator(seed);
    scenario = scenarioSource.apply(simulator);
    deployment =
        new SimulatedDeployment(simulator, scenario, mutation, HexFormat.of().toHexDigits(seed));
    environment = deployment.getEnvironment();
    cluster = environment.cluster();
    truth = environment.truth();
  }

  static Summary runSeed(long seed) {
    return runSeed(seed, ScenarioFamily.selectFamily(seed)::drawScenario, TrialMutation.NONE);
  }

  /** A failure's message names the seed, the violated invariant and the scenario. */
  static Summary runSeed(
      long seed, Function<Simulator, Scenario> scenarioSource, TrialMutation mutation) {
    return runSeed(seed, scenarioSource, mutation, summary -> {});
  }

  /** Like the other overload, with the further invariants of {@code checker}. */
  static Summary runSeed(
      long seed,
      Function<Simulator, Scenario> scenarioSource,
      TrialMutation mutation,
      Consumer<Summary> checker) {
    TrialSimulation simulation = new TrialSimulation(seed, scenarioSource, mutation);
    try {
      Summary summary = simulation.checkAttempt(simulation.runAttempt());
      checker.accept(summary);
      return summary;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "Seed " + seed + ": " + e.getMessage() + "\n" + simulation.describeRun(), e);
    }
  }

  private Recording runAttempt() {
    deployment.startProcesses();
    SimulatedCoordinator coordinator =
        new SimulatedCoordinator(environment, deployment::moveController);
    coordinator.followAttempt();
    runUntil(() -> coordinator.getRecording() != null);
    environment.failures().recordAttemptEnd();
    collection = coordinator.getCollection();
    Recording recording = mutation.alterRecording(coordinator.getRecording());
    events = recording.events();
    result = Reconciler.reconcile(recording);
    return recording;
  }

  private Summary checkAttempt(Recording recording) {
    FailureHistory failures = environment.failures();
    // A machine that fails during or after the final read can cause a failover of no round.
    boolean undisturbed = !failures.hasDisturbedTrial();
    if (undisturbed) {
      runUntilUnchanged();
    }
    List<? extends SimulatedServer> primaries = undisturbed ? cluster.listPrimaries() : List.of();
    List<GroundTruth.RoundEnd> ends = new ArrayList<>(truth.listRoundEnds(hasReadLastRound()));
    ends.add(
        undisturbed || result.verdict() == Verdict.INVALID
            ? truth.observeEnd(primaries)
            : truth.getFinalRead());
    List<RoundLoss> losses = RoundLoss.listLosses(truth, ends);
    new TrialChecker(scenario, truth, primaries, this::replayTrial)
        .checkResult(result, recording, ends, mutation::alterVerdict);
    new SampleChecker(
            scenario,
            failures,
            losses,
            environment.ledger().listResultNanos(),
            result,
            this::repeatWithoutMachineFailures)
        .checkSample();
    new FindingsChecker(truth, losses, collectSegments()).checkFindings(recording, result);
    return new Summary(
        recording,
        result,
        truth,
        failures.getMachineFailures(),
        failures.countNonExemptRounds(losses, result),
        simulator.getEventCount(),
        scenario,
        collectSegments(),
        failures.getRecordedState(),
        collection);
  }

  private SegmentList collectSegments() {
    SegmentList segments = new SegmentList();
    environment
        .machines()
        .values()
        .forEach(machine -> segments.addAll(machine.getAgent().segments));
    return segments;
  }

  /** Returns whether the result judges the last round by its own read, without the later writes. */
  private boolean hasReadLastRound() {
    return result.verdict() == Verdict.INVALID
        ? result.roundFindings().stream()
            .anyMatch(
                round -> round.finished() && round.number() > truth.listRoundEnds(false).size())
        : result.rounds().size() > Math.max(1, result.trial().observations().rounds().size());
  }

  private TrialResult repeatWithoutMachineFailures() {
    TrialSimulation reference =
        new TrialSimulation(
            seed,
            scenarioSource.andThen(drawn -> drawn.withMachines(drawn.layout(), List.of())),
            mutation);
    reference.runAttempt();
    return reference.result;
  }

  private GroundTruth replayTrial(long cutNanos, long untilNanos) {
    TrialSimulation replay = new TrialSimulation(seed, scenarioSource, mutation);
    replay.simulator.scheduleTask(cutNanos, replay.deployment::isolateController);
    replay.deployment.startProcesses();
    replay.runUntil(() -> replay.simulator.getNowNanos() >= untilNanos);
    return replay.truth;
  }

  /** Runs until no node's status has changed for longer than any timeout of the manager. */
  private void runUntilUnchanged() {
    long intervalNanos =
        scenario
            .settings()
            .failover()
            .detectionTimeout()
            .multipliedBy(2)
            .plus(DatabaseModel.COMMAND_TIMEOUT)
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

  private void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      long limitNanos =
          environment.failures().getMachineFailures().isEmpty()
              ? TIME_LIMIT_NANOS * scenario.settings().fault().count()
              : DEADLINE_LIMIT_NANOS;
      if (simulator.getNowNanos() > limitNanos) {
        throw new AssertionError("the trial did not end within " + Duration.ofNanos(limitNanos));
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
    lines.add(environment.failures());
    if (result != null) {
      lines.add(
          "result: " + result.verdict() + " " + result.lossBounds() + " " + result.reasonDetails());
      Observations observations = result.trial().observations();
      lines.addAll(result.rounds());
      lines.addAll(result.roundFindings());
      lines.add(String.valueOf(result.trial().invalidity()));
      if (observations != null) {
        lines.addAll(observations.unplannedFaults());
        lines.addAll(observations.roles());
        lines.addAll(observations.rounds());
        lines.addAll(events);
      }
    }
    return lines.stream().map(Object::toString).collect(Collectors.joining("\n"));
  }
}
