package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.lossmeter.oracle.check.Promise;

/** The families of scenarios. Each tests a group of the promises in docs/guarantees.md. */
public enum Suite {
  GENERATED,
  RANDOM,
  SIMULTANEOUS,
  WORKER_KILL,
  MISSING_MARKS,
  SLOW_LEDGER,
  CALIBRATION,
  MARKERS,
  MAJORITY_LOSS,
  ROLLING_RESTART,
  UNRECORDED_ACKS,
  OLD_DISK,
  HIDDEN_LOSS,
  ROUNDS,
  SERVER_ROUNDS,
  STALE_PRIMARY,
  LEDGER_MACHINE,
  TWO_OUTAGES,
  OPERATOR;

  private static final List<String> HIDDEN_LOSS_CASES =
      List.of(
          "idle-primary",
          "second-promotion",
          "log-only",
          "failback",
          "restart-then-promotion",
          "cancelled-wait",
          "deposed-primary");

  public Scenario createScenario(long seed) {
    Scenario scenario = new Scenario(seed);
    switch (this) {
      case GENERATED -> new GeneratedTrial(scenario, seed).drawScenario();
      case UNRECORDED_ACKS -> addUnrecordedAcks(scenario);
      case OLD_DISK -> OldDiskScenario.drawScenario(scenario, seed);
      case HIDDEN_LOSS -> {
        return loadHiddenLossCase(seed);
      }
      case ROUNDS -> RoundScenario.drawBuiltinRounds(scenario, seed);
      case SERVER_ROUNDS -> RoundScenario.drawServerRounds(scenario, seed);
      case STALE_PRIMARY -> StalePrimaryScenario.drawScenario(scenario, seed);
      case LEDGER_MACHINE -> RoundScenario.drawMachineFault(scenario, seed);
      case TWO_OUTAGES -> addTwoOutages(scenario);
      case OPERATOR -> new OperatorScenario(scenario).drawScenario();
      case RANDOM -> new RandomFaults(scenario).drawScenario();
      case SIMULTANEOUS -> {
        selectLosingProfile(scenario);
        new RandomFaults(scenario).drawSimultaneousFaults();
      }
      case MISSING_MARKS -> addMissingMarks(scenario);
      case WORKER_KILL -> addWorkerKill(scenario);
      case SLOW_LEDGER -> addSlowLedger(scenario);
      case CALIBRATION -> addCalibration(scenario);
      case MARKERS -> addProcessFault(scenario);
      case MAJORITY_LOSS -> addMajorityLoss(scenario, seed);
      case ROLLING_RESTART -> addRollingRestart(scenario);
    }
    return scenario;
  }

  private static Scenario loadHiddenLossCase(long seed) {
    String name = HIDDEN_LOSS_CASES.get(Math.floorMod(seed - 1, HIDDEN_LOSS_CASES.size()));
    try (InputStream yaml =
        Objects.requireNonNull(Suite.class.getResourceAsStream("/hidden-loss/" + name + ".yaml"))) {
      return Scenario.fromYaml(yaml, Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A worker receives acks while it cannot reach the ledger, and then dies with the primary. */
  private static void addUnrecordedAcks(Scenario scenario) {
    scenario.settings.putAll(Map.of("replication.mode", "async", "ledger.reservation", "3s"));
    scenario.setFault(
        "2s",
        List.of(
            Steps.createStep(
                "link-delay",
                List.of("primary"),
                Map.of("peers", "replicas", "direction", "outbound", "delay", "4s")),
            Steps.createWait("3s"),
            Steps.markAsFault(Steps.createSignal(List.of("primary"), "kill"))));
    scenario.addHarnessFault(
        "3s",
        List.of(
            Steps.createStep(
                "link-reset",
                List.of("worker-1"),
                Map.of("peers", "ledgers", "duration", "1500ms")),
            Steps.createWait(scenario.drawDuration(400, 900)),
            Steps.createKill(List.of("worker-1"), true)));
    scenario.allowUncoveredWorkers(1);
    scenario.expectFigure(Promise.DURABLE_ACKS, "uncovered_acknowledged", 1, Long.MAX_VALUE);
  }

  private static void addProcessFault(Scenario scenario) {
    scenario.settings.putAll(
        Map.of(
            "replication.mode",
            "async",
            "fault.type",
            scenario.drawElement(RandomFaults.PROCESS_FAULTS)));
    scenario.expectFigure(Promise.DOWNTIME, "max_downtime_error_millis", 0, 100);
  }

  private static void addTwoOutages(Scenario scenario) {
    List<String> primary = List.of("primary");
    scenario.setFault(
        "3s",
        List.of(
            Steps.createStep(
                "signal",
                primary,
                Map.of("signal", "stop", "duration", scenario.drawDuration(800, 1500))),
            Steps.createWait("3s"),
            Steps.markAsFault(Steps.createSignal(primary, "kill"))));
    scenario.expectFigure(Promise.DOWNTIME, "ack_gaps", 2, Long.MAX_VALUE);
    scenario.expectFigure(Promise.DOWNTIME, "max_downtime_error_millis", 0, 100);
    scenario.expectFigure(Promise.DOWNTIME, "max_total_downtime_error_per_gap_millis", 0, 100);
  }

  private static void addWorkerKill(Scenario scenario) {
    selectLosingProfile(scenario);
    scenario.addHarnessFault(
        scenario.drawElement(List.of("fault", "2s")),
        List.of(Steps.createKill(List.of("worker-1"), true)));
    scenario.allowUncoveredWorkers(1);
    scenario.expectFigure(Promise.UNCOVERED_LIMIT, "max_uncovered_age_millis", 0, 100);
    // 100 ms of one worker's share of load.rate.
    scenario.expectFigure(Promise.UNCOVERED_LIMIT, "uncovered_unsent", 0, 150);
  }

  /** Without its mark file, a killed worker leaves what a worker on a dead machine leaves. */
  private static void addMissingMarks(Scenario scenario) {
    selectLosingProfile(scenario);
    scenario.outsideFaults.add(OutsideFault.deleteMarkFiles());
    scenario.addHarnessFault("fault", List.of(Steps.createKill(List.of("clients"), true)));
    scenario.allowUncoveredWorkers(2);
    // The limit of docs/guarantees.md, for two workers with n = 1,500 and c = 20.
    scenario.expectFigure(Promise.UNCOVERED_LIMIT, "uncovered_unsent", 1000, 4706);
  }

  private static void addSlowLedger(Scenario scenario) {
    selectLosingProfile(scenario);
    scenario.addHarnessFault(
        "1s",
        List.of(
            Steps.createStep(
                "disk-delay",
                List.of("ledgers"),
                Map.of("delay", scenario.drawDuration(1500, 3000), "duration", "6s"))));
    scenario.expectFigure(Promise.LEDGER_STALL, "ledger_stall_millis", 1, Long.MAX_VALUE);
  }

  private static void addCalibration(Scenario scenario) {
    scenario.settings.putAll(
        Map.of(
            "database.calibration_loss",
            "0.0001",
            "conditions.timeout_share",
            0.02,
            "load.clients",
            200,
            "load.rate",
            20_000,
            "load.duration",
            "20s"));
    scenario.expectFigure(Promise.CALIBRATION, "true_loss", 1, Long.MAX_VALUE);
    scenario.expectFigure(Promise.CALIBRATION, "planted", 1, Long.MAX_VALUE);
  }

  /** Twelve consecutive seeds cover six variants on both ledger sizes. */
  private static void addMajorityLoss(Scenario scenario, long seed) {
    int ledgerCount = Math.floorMod(seed, 12) < 6 ? 3 : 5;
    List<String> majority =
        IntStream.rangeClosed(1, ledgerCount / 2 + 1)
            .mapToObj(number -> "ledger-" + number)
            .toList();
    scenario.settings.put("ledger.nodes", ledgerCount);
    scenario.losesMajority = true;
    int variant = Math.floorMod(seed, 6);
    scenario.addHarnessFault(
        scenario.drawElement(List.of("fault", "1s")),
        switch (variant) {
          case 4 -> List.of(Steps.createKill(majority, false));
          case 5 ->
              List.of(
                  Steps.createStep("signal", majority, Map.of("signal", "stop", "duration", "3s")));
          default -> Steps.createRestart(majority, RandomFaults.DISK_STATES.get(variant), "1ms");
        });
  }

  private static void addRollingRestart(Scenario scenario) {
    selectLosingProfile(scenario);
    scenario.settings.put("load.duration", "25s");
    List<Map<String, Object>> steps = new ArrayList<>();
    for (String ledger : List.of("ledger-1", "ledger-2", "ledger-3")) {
      steps.addAll(
          Steps.createRestart(
              List.of(ledger), scenario.drawElement(RandomFaults.DISK_STATES), "200ms"));
      steps.add(Steps.createWait("6s"));
    }
    scenario.addHarnessFault("1s", steps);
  }

  private static void selectLosingProfile(Scenario scenario) {
    scenario.settings.putAll(Map.of("replication.mode", "async", "fault.type", "replica-lag"));
  }
}
