package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.simulation.kernel.Seeds;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * A trial that states its situation, and runs with several timings. Each run must satisfy every
 * invariant, and the test fails unless enough of them reach the situation.
 */
final class NamedScenario {
  private static final int REQUIRED_RUN_COUNT = Integer.getInteger("scenario.runs", 4);
  private static final int MAX_RUNS_PER_REQUIRED_RUN = 25;

  private static final List<String> DEFAULT_OVERRIDES =
      List.of(
          "seed=1",
          "load.workers=2",
          "load.clients=2",
          "load.rate=45",
          "load.duration=5s",
          "load.timeout=1s",
          "replication.mode=semi-sync",
          "failover.detection_timeout=1s",
          "failover.deadline=5s",
          "fault.at=2500ms");

  private final List<String> overrides = new ArrayList<>(DEFAULT_OVERRIDES);
  private final List<Function<Random, Scenario.Failure>> processFailures = new ArrayList<>();
  private final List<Function<Random, MachineFailure>> machineFailures = new ArrayList<>();
  private Function<Random, String> steps = random -> "";
  private DatabaseModel database = DatabaseModel.BUILTIN;
  private Layout layout = Layout.SPREAD;
  private boolean safePreset;

  /** {@code specificOverrides} are {@code --set} arguments. */
  NamedScenario(String... specificOverrides) {
    overrides.addAll(List.of(specificOverrides));
  }

  /**
   * Creates {@code roundCount} identical rounds of a preset under semi-sync, which lose nothing.
   */
  static NamedScenario createSafePreset(
      String faultType, int roundCount, String... specificOverrides) {
    NamedScenario scenario =
        new NamedScenario(
            "fault.type=" + faultType,
            "fault.varied=false",
            "fault.count=" + roundCount,
            "load.duration=" + 2_500 * roundCount + "ms");
    scenario.overrides.addAll(List.of(specificOverrides));
    scenario.safePreset = true;
    return scenario;
  }

  /** {@code lines} has the fields of one step on each line. */
  NamedScenario setSteps(String lines) {
    return setSteps(random -> lines);
  }

  NamedScenario setSteps(Function<Random, String> lines) {
    steps = lines;
    return this;
  }

  NamedScenario setDatabase(DatabaseModel model) {
    database = model;
    return this;
  }

  NamedScenario setLayout(Layout newLayout) {
    layout = newLayout;
    return this;
  }

  NamedScenario addProcessFailure(Function<Random, Scenario.Failure> failure) {
    processFailures.add(failure);
    return this;
  }

  NamedScenario addMachineFailure(Function<Random, MachineFailure> failure) {
    machineFailures.add(failure);
    return this;
  }

  /** See {@link MachineFailure} for the parameters. */
  NamedScenario addMachineFailure(
      MachineFailure.Kind kind,
      String process,
      int round,
      Stage stage,
      long delayMillis,
      long durationMillis) {
    return addMachineFailure(
        random -> new MachineFailure(kind, process, round, stage, delayMillis, durationMillis));
  }

  /** Tries further timings until {@code mark} holds for enough runs, and returns those runs. */
  List<ScenarioRun> runUntilReached(String situation, Predicate<ScenarioRun> mark) {
    int maxRunCount = REQUIRED_RUN_COUNT * MAX_RUNS_PER_REQUIRED_RUN;
    List<ScenarioRun> reached = new ArrayList<>();
    int runCount = 0;
    while (runCount < maxRunCount && reached.size() < REQUIRED_RUN_COUNT) {
      new Seeds(runCount, REQUIRED_RUN_COUNT)
              .runAll(
                  seed ->
                      new ScenarioRun(
                          TrialSimulation.runSeed(seed, this::drawScenario, TrialMutation.NONE)))
              .stream()
              .filter(mark)
              .forEach(reached::add);
      runCount += REQUIRED_RUN_COUNT;
    }

    assertThat(reached.size())
        .as("runs of %d in which %s", runCount, situation)
        .isGreaterThanOrEqualTo(REQUIRED_RUN_COUNT);
    return reached;
  }

  Scenario drawScenario(Simulator simulator) {
    Random random = simulator.getRandom();
    List<String> drawn = new ArrayList<>(overrides);
    String lines = steps.apply(random);
    if (!lines.isEmpty()) {
      drawn.add(lines.lines().collect(Collectors.joining("}, {", "fault.steps=[{", "}]")));
    }
    return new Scenario(
            drawn,
            Scenario.loadSettings(drawn),
            processFailures.stream().map(failure -> failure.apply(random)).toList(),
            safePreset)
        .withDatabase(database)
        .withMachines(
            layout, machineFailures.stream().map(failure -> failure.apply(random)).toList());
  }
}
