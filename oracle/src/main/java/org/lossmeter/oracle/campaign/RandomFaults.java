package org.lossmeter.oracle.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Draws a database fault, a profile, and harness faults that spare a ledger majority. */
final class RandomFaults {
  static final List<String> DISK_STATES = List.of("intact", "empty", "snapshot", "corrupt");

  /** Presets whose reference step stops or kills the primary's process. */
  static final List<String> PROCESS_FAULTS =
      List.of(
          "kill-9",
          "power-cut",
          "pause",
          "replica-lag",
          "apply-lag",
          "crash-restart",
          "double-failure",
          "cluster-power-cut");

  static final List<String> ALL_FAULTS =
      Stream.concat(
              PROCESS_FAULTS.stream(),
              Stream.of("one-way-partition", "full-partition", "split-brain", "disk-stall"))
          .toList();
  static final List<Map<String, Object>> PROFILES =
      List.of(
          Map.of("replication.mode", "semi-sync"),
          Map.of("replication.mode", "sync"),
          Map.of("replication.mode", "async"),
          Map.of("replication.mode", "async", "failover.restart_as_primary", true),
          Map.of("replication.fallback_timeout", "500ms"),
          Map.of("replication.ack_point", "receive"),
          Map.of("failover.promotion", "most-applied", "failover.apply_backlog", false),
          Map.of("failover.promotion", "first-reachable", "failover.require_quorum", false));

  private final Scenario scenario;
  private int killedWorkerCount;

  RandomFaults(Scenario scenario) {
    this.scenario = scenario;
  }

  void drawScenario() {
    scenario.settings.put("fault.type", scenario.drawElement(ALL_FAULTS));
    scenario.settings.putAll(scenario.drawElement(PROFILES));
    scenario.settings.put("conditions.timeout_share", scenario.drawElement(List.of(0.0, 0.02)));
    scenario.settings.put("load.clients_per_connection", scenario.drawElement(List.of(1, 1, 5)));
    List<String> candidates = drawTargetsAndOutsideKills();
    for (int remaining = scenario.random.nextInt(2, 5); remaining > 0; remaining--) {
      String process = candidates.remove(scenario.random.nextInt(candidates.size()));
      scenario.addHarnessFault(
          scenario.random.nextBoolean() ? "fault" : scenario.drawDuration(300, 7500),
          drawSteps(process));
    }
  }

  /** Fails every eligible process at the instant of the database fault. */
  void drawSimultaneousFaults() {
    drawTargetsAndOutsideKills()
        .forEach(process -> scenario.addHarnessFault("fault", drawSteps(process)));
  }

  /** Returns all harness processes except a ledger majority. */
  private List<String> drawTargetsAndOutsideKills() {
    int ledgerCount = scenario.drawElement(List.of(3, 3, 5));
    scenario.settings.put("ledger.nodes", ledgerCount);
    List<String> candidates = new ArrayList<>(List.of("controller", "failover-manager"));
    int firstLedger = scenario.random.nextInt(ledgerCount);
    for (int index = 0; index < ledgerCount / 2; index++) {
      candidates.add("ledger-" + ((firstLedger + index) % ledgerCount + 1));
    }
    String phase = scenario.drawElement(List.of("seal", "final_read", "recording"));
    for (String process : candidates) {
      if (scenario.random.nextInt(4) == 0) {
        scenario.outsideFaults.add(
            OutsideFault.killInPhase(phase, process, scenario.random.nextInt(40)));
      }
    }
    candidates.addAll(List.of("worker-1", "worker-2"));
    return candidates;
  }

  private List<Map<String, Object>> drawSteps(String process) {
    List<String> actions =
        new ArrayList<>(
            List.of("kill", "power-cut", "pause", "link-stall", "link-reset", "link-delay"));
    if (process.startsWith("ledger")) {
      actions.addAll(
          List.of("disk-stall", "disk-delay", "disk-full", "restart", "restart", "restart"));
    }
    String action = scenario.drawElement(actions);
    if (process.startsWith("worker") && Set.of("kill", "power-cut").contains(action)) {
      scenario.allowUncoveredWorkers(++killedWorkerCount);
    }
    List<String> targets = List.of(process);
    String duration = scenario.drawDuration(100, 4000);
    return switch (action) {
      case "kill" -> List.of(Steps.createKill(targets, true));
      case "power-cut" -> List.of(Steps.createStep(action, targets, Map.of()));
      case "pause" ->
          List.of(
              Steps.createStep("signal", targets, Map.of("signal", "stop", "duration", duration)));
      case "restart" -> Steps.createRestart(targets, scenario.drawElement(DISK_STATES), duration);
      case "link-delay", "disk-delay" ->
          List.of(
              Steps.createStep(
                  action,
                  targets,
                  Map.of("delay", scenario.drawDuration(20, 800), "duration", duration)));
      default -> List.of(Steps.createStep(action, targets, Map.of("duration", duration)));
    };
  }
}
