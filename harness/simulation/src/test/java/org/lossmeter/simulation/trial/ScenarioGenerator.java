package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lossmeter.settings.reader.FaultReader;
import org.lossmeter.simulation.kernel.Simulator;

/** Draws a trial's settings, its fault, and the faults of its harness. */
final class ScenarioGenerator {
  static final List<String> PRESETS = FaultReader.PRESETS;
  private static final List<String> UNSAFE_SETTINGS =
      List.of(
          "replication.fallback_timeout=400ms",
          "replication.ack_point=receive",
          "failover.promotion=most-applied",
          "failover.promotion=first-reachable",
          "failover.apply_backlog=false",
          "failover.require_quorum=false",
          "failover.restart_as_primary=true");

  private static final List<String> ASYNC_SETTINGS =
      List.of("replication.mode=async", "replication.fallback_timeout=never");

  private final Simulator simulator;
  private final Random random;
  private final int detectionMillis;
  private final int faultMillis;
  private int failurePeriodMillis;

  ScenarioGenerator(Simulator simulator) {
    this.simulator = simulator;
    random = simulator.getRandom();
    detectionMillis = simulator.drawElement(List.of(600, 1_000, 1_500, 3_000));
    faultMillis = random.nextInt(2_000, simulator.drawBoolean(0.2) ? 8_000 : 3_000);
    failurePeriodMillis = faultMillis + 6 * detectionMillis;
  }

  Scenario drawScenario(boolean severalRounds) {
    return drawTrial(severalRounds, /* crashLoop= */ false);
  }

  /** Draws a trial whose primary resumes its role after each of several crashes. */
  Scenario drawCrashLoop() {
    return drawTrial(simulator.drawBoolean(0.3), /* crashLoop= */ true);
  }

  private Scenario drawTrial(boolean severalRounds, boolean crashLoop) {
    List<String> overrides = new ArrayList<>(drawTimings());
    overrides.add("seed=" + random.nextInt(1_000));
    overrides.add("replication.mode=" + simulator.drawElement(List.of("semi-sync", "sync")));
    List<String> unsafeSettings = simulator.drawBoolean(0.6) ? drawUnsafeSettings() : List.of();
    overrides.addAll(unsafeSettings);
    boolean preset = !crashLoop && simulator.drawBoolean(0.25);
    if (preset) {
      overrides.add("fault.type=" + simulator.drawElement(PRESETS));
    } else {
      overrides.add("fault.requires_failover=" + simulator.drawBoolean(0.7));
      StepGenerator steps = new StepGenerator(simulator, detectionMillis);
      overrides.add("fault.steps=" + (crashLoop ? steps.drawCrashLoop() : steps.drawSteps()));
    }
    if (crashLoop) {
      overrides.addAll(drawCrashLoopSettings());
    }
    if (simulator.drawBoolean(0.25)) {
      overrides.add("harness_faults=" + drawList(this::drawHarnessFault));
    }
    boolean varied = severalRounds && preset && simulator.drawBoolean(0.5);
    if (severalRounds) {
      int count = random.nextInt(2, 5);
      overrides.add("fault.count=" + count);
      overrides.add(
          "load.duration=" + Math.max(faultMillis, count * random.nextInt(2_000, 8_000)) + "ms");
      if (preset) {
        overrides.add("fault.varied=" + varied);
      }
      failurePeriodMillis *= count;
    }
    return new Scenario(
        overrides,
        Scenario.loadSettings(overrides),
        simulator.drawBoolean(0.25) ? drawList(this::drawFailure) : List.of(),
        preset && !varied && unsafeSettings.isEmpty());
  }

  /** Draws several rounds of a preset that must end in zero loss. */
  Scenario drawSafePreset() {
    int count = random.nextInt(2, 5);
    List<String> overrides = new ArrayList<>(drawTimings());
    overrides.add("seed=" + random.nextInt(1_000));
    overrides.add("replication.mode=semi-sync");
    overrides.add("fault.type=" + simulator.drawElement(PRESETS));
    overrides.add("fault.varied=false");
    overrides.add("fault.count=" + count);
    overrides.add("load.duration=" + count * faultMillis + "ms");
    return new Scenario(overrides, Scenario.loadSettings(overrides), List.of(), true);
  }

  /** A restarted primary acknowledges at once only under async. A stalled link delays its poll. */
  private List<String> drawCrashLoopSettings() {
    List<String> overrides = new ArrayList<>(List.of("failover.restart_as_primary=true"));
    if (simulator.drawBoolean(0.6)) {
      overrides.addAll(ASYNC_SETTINGS);
    }
    if (simulator.drawBoolean(0.6)) {
      overrides.add(
          "harness_faults=[{at: fault, steps: [{name: harness, action: link-stall, target: controller,"
              + " peers: databases, duration: "
              + random.nextInt(500, 3_000)
              + "ms}]}]");
    }
    return overrides;
  }

  private List<String> drawTimings() {
    return List.of(
        "load.workers=2",
        "load.clients=2",
        "load.rate=" + random.nextInt(30, 60),
        "load.duration=" + (faultMillis + random.nextInt(4_000)) + "ms",
        "load.timeout=" + random.nextInt(300, 2_000) + "ms",
        "database.group_commit_interval=" + random.nextInt(1, 21) + "ms",
        "failover.detection_timeout=" + detectionMillis + "ms",
        "failover.deadline=" + (2 * detectionMillis + random.nextInt(2_000, 3_000)) + "ms",
        "fault.at=" + faultMillis + "ms");
  }

  private List<String> drawUnsafeSettings() {
    List<String> overrides = new ArrayList<>();
    UNSAFE_SETTINGS.stream().filter(unused -> simulator.drawBoolean(0.25)).forEach(overrides::add);
    if (simulator.drawBoolean(0.4)) {
      overrides.addAll(ASYNC_SETTINGS);
    }
    return overrides;
  }

  private String drawHarnessFault() {
    String process = simulator.drawElement(List.of("worker-1", "controller", "failover-manager"));
    String duration = ", duration: " + random.nextInt(50, 5_000) + "ms";
    String step =
        simulator.drawElement(
            List.of(
                "signal, signal: kill, target: " + process,
                "signal, signal: stop, target: " + process + duration,
                "link-reset, target: clients, peers: databases" + duration,
                "link-stall, target: worker-2, peers: databases" + duration,
                "link-stall, target: worker-1, peers: ledgers" + duration,
                "link-stall, target: controller, peers: "
                    + simulator.drawElement(List.of("databases", "replica-1", "clients", "ledgers"))
                    + duration));
    String start = simulator.drawBoolean(0.4) ? "fault" : random.nextInt(1, faultMillis) + "ms";
    return "{at: " + start + ", steps: [{name: harness, action: " + step + "}]}";
  }

  private Scenario.Failure drawFailure() {
    return new Scenario.Failure(
        simulator.drawBoolean(0.8) ? "controller" : "worker-1",
        random.nextInt(failurePeriodMillis),
        simulator.drawBoolean(0.6) ? 0 : random.nextInt(50, 4_000));
  }

  private <T> List<T> drawList(Supplier<T> generator) {
    return Stream.generate(generator).limit(random.nextInt(1, 3)).toList();
  }
}
