package org.lossmeter.oracle.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.oracle.check.Promise;

/**
 * Under safe settings, the primary dies with the only replica that has its latest writes, and that
 * replica returns with an old or empty disk. Its vote would elect a node that lacks those writes.
 */
final class OldDiskScenario {
  private static final List<String> PRIMARY = List.of("primary");
  private static final List<String> RESTORED_NODE = List.of("replica-1");

  private OldDiskScenario() {}

  /**
   * Six consecutive seeds cover both disks with a manager that is cut off, restarted or healthy.
   */
  static void drawScenario(Scenario scenario, long seed) {
    int managerVariant = Math.floorMod(seed, 3);
    boolean isEmpty = Math.floorMod(seed - 1, 6) >= 3;
    List<Map<String, Object>> steps = new ArrayList<>();
    if (managerVariant > 0) {
      steps.add(Steps.createStep("link-reset", RESTORED_NODE, Map.of("peers", "failover-manager")));
      steps.add(Steps.createWait(scenario.drawDuration(100, 600)));
    }
    steps.add(Steps.createStep("snapshot", RESTORED_NODE, Map.of()));
    steps.add(Steps.createStep("link-stall", PRIMARY, Map.of("peers", "replica-2")));
    steps.add(Steps.createWait(scenario.drawDuration(100, 1500)));
    steps.add(Steps.markAsFault(Steps.createSignal(List.of("primary", "replica-1"), "kill")));
    steps.add(
        Steps.createStep("wipe", RESTORED_NODE, Map.of("wipe", isEmpty ? "empty" : "snapshot")));
    steps.add(Steps.createStep("restart", RESTORED_NODE, Map.of()));
    steps.add(Map.of("action", "heal"));
    // Longer than failover.deadline, so that a bounded wait for the primary does not pass.
    steps.add(Steps.createWait("10s"));
    steps.add(Steps.createStep("restart", PRIMARY, Map.of()));
    scenario.setFault("3s", steps);
    if (managerVariant == 2) {
      scenario.addHarnessFault(
          "fault", List.of(Steps.createKill(List.of("failover-manager"), true)));
    }
    scenario.settings.putAll(
        Map.of(
            "load.clients",
            8,
            "load.rate",
            1000,
            "failover.detection_timeout",
            "1s",
            "failover.deadline",
            "8s"));
    scenario.restoresDisk = true;
    scenario.expectFigure(Promise.OLD_DISK, "true_loss", 0, 0);
    scenario.expectFigure(Promise.OLD_DISK, "intermediate_loss", 0, 0);
  }
}
