package org.lossmeter.oracle.campaign;

import java.util.List;
import java.util.Map;
import org.lossmeter.oracle.check.Promise;

/** Draws light trials with several rounds back to back. */
final class RoundScenario {
  private static final List<String> PRIMARY = List.of("primary");
  private static final List<String> DATABASES = List.of("databases");
  private static final Map<String, Object> PROMOTION_WAIT =
      Map.of("action", "wait", "until", "promotion");
  private static final List<GeneratedDatabase> SERVERS =
      List.of(
          GeneratedDatabase.MYSQL,
          GeneratedDatabase.MARIADB,
          GeneratedDatabase.POSTGRESQL,
          GeneratedDatabase.REDIS);

  private RoundScenario() {}

  static void drawBuiltinRounds(Scenario scenario, long seed) {
    applySettings(scenario, 5, "600ms");
    switch (Math.floorMod(seed, 10)) {
      case 1 -> addRejoin(scenario);
      case 2 -> addOldWriteLoss(scenario);
      default -> {
        scenario.settings.put("fault.type", scenario.drawElement(RandomFaults.ALL_FAULTS));
        scenario.settings.put(
            "database.nodes", scenario.drawElement(List.of(2, 3, 3, 3, 3, 4, 5, 7)));
        scenario.settings.putAll(
            scenario.random.nextBoolean()
                ? Map.of("replication.mode", "async")
                : scenario.drawElement(RandomFaults.PROFILES));
      }
    }
    scenario.outsideFaults.add(
        OutsideFault.killAroundRounds(
            List.of(
                "controller", "worker-1", "ledger-2", "controller", "worker-2", "failover-manager"),
            scenario.random.split()));
    scenario.allowUncoveredWorkers(Integer.MAX_VALUE);
  }

  /** Eight consecutive seeds cover each server with async and with default replication. */
  static void drawServerRounds(Scenario scenario, long seed) {
    applySettings(scenario, 20, "1s");
    scenario.settings.putAll(SERVERS.get(Math.floorMod(seed - 1, SERVERS.size())).getSettings());
    if (Math.floorMod(seed - 1, 2 * SERVERS.size()) < SERVERS.size()) {
      scenario.settings.putAll(Map.of("replication.mode", "async", "fault.type", "replica-lag"));
    } else {
      scenario.settings.put(
          "fault.type", scenario.drawElement(List.of("kill-9", "pause", "split-brain")));
    }
  }

  /** Four consecutive seeds cover each failure of a machine that holds only a ledger node. */
  static void drawMachineFault(Scenario scenario, long seed) {
    int roundCount = 5;
    applySettings(scenario, roundCount, "1s");
    scenario.settings.putAll(
        Map.of(
            "replication.mode", scenario.drawElement(List.of("async", "semi-sync")),
            "fault.type",
                scenario.drawElement(List.of("power-cut", "full-partition", "replica-lag"))));
    List<MachineFault> faults = List.of(MachineFault.values());
    MachineFault fault = faults.get(Math.floorMod(seed - 1, faults.size()));
    scenario.settings.put("fault.varied", false);
    scenario.machineFault = fault;
    scenario.outsideFaults.add(
        OutsideFault.failMachine(
            "ledger-" + scenario.random.nextInt(1, 4), fault, scenario.random.nextInt(8000)));
    scenario.expectFigure(Promise.LEDGER_MACHINE, "rounds", roundCount, roundCount);
    scenario.expectFigure(Promise.LEDGER_MACHINE, "rounds_with_fault_missed", 0, 0);
  }

  static void applySettings(Scenario scenario, int roundCount, String detectionTimeout) {
    scenario.settings.putAll(
        Map.of(
            "fault.count",
            roundCount,
            "load.clients",
            6,
            "load.rate",
            200,
            "load.keys",
            20,
            "load.timeout",
            "1s",
            "failover.detection_timeout",
            detectionTimeout,
            "failover.settle_time",
            "1200ms",
            "failover.deadline",
            "10s",
            "ledger.quorum_timeout",
            "10s"));
  }

  /** The successor lacks the primary's last writes and dies. The primary then returns with them. */
  private static void addRejoin(Scenario scenario) {
    scenario.settings.putAll(Map.of("replication.mode", "async", "failover.require_quorum", false));
    scenario.settings.put(
        "fault.steps",
        List.of(
            Steps.createStep("link-stall", PRIMARY, Map.of("peers", "replicas")),
            Steps.createWait("300ms"),
            Steps.markAsFault(Steps.createSignal(PRIMARY, "kill")),
            PROMOTION_WAIT,
            Steps.createWait("1500ms"),
            Steps.createSignal(List.of("replicas"), "kill"),
            Steps.createStep("wipe", List.of("replicas"), Map.of()),
            Map.of("action", "heal"),
            Steps.createStep("restart", DATABASES, Map.of())));
    scenario.expectFigure(Promise.ROUNDS, "reappeared", 1, Long.MAX_VALUE);
  }

  /** All nodes lose power and the end of their logs, which holds writes of earlier rounds. */
  private static void addOldWriteLoss(Scenario scenario) {
    scenario.settings.putAll(
        Map.of(
            "replication.mode",
            "async",
            "failover.require_quorum",
            false,
            "fault.requires_failover",
            false));
    scenario.settings.put(
        "fault.steps",
        List.of(
            Steps.markAsFault(Steps.createStep("power-cut", DATABASES, Map.of())),
            Steps.createStep("wipe", DATABASES, Map.of("wipe", "torn-tail", "bytes", 65_536)),
            Steps.createStep("restart", DATABASES, Map.of())));
    scenario.expectFigure(Promise.ROUNDS, "lost_in_later_round", 1, Long.MAX_VALUE);
  }
}
