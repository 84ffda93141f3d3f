package org.lossmeter.oracle.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A stale replica is promoted, serves clients briefly and dies. Its successor has the writes that
 * it lacked, so only a read or a bound of the stale primary shows their loss.
 */
final class StalePrimaryScenario {
  private static final List<String> PRIMARY = List.of("primary");
  private static final List<String> CONTROLLER = List.of("controller");
  private static final List<GeneratedDatabase> DATABASES =
      List.of(
          GeneratedDatabase.MARIADB,
          GeneratedDatabase.REDIS,
          GeneratedDatabase.BUILTIN,
          GeneratedDatabase.POSTGRESQL,
          GeneratedDatabase.MYSQL);

  private StalePrimaryScenario() {}

  /**
   * Fifteen consecutive seeds cover each database with a running, stopped and killed controller.
   */
  static void drawScenario(Scenario scenario, long seed) {
    RoundScenario.applySettings(scenario, scenario.random.nextInt(1, 4), "1500ms");
    scenario.settings.putAll(
        DATABASES.get(Math.floorMod(seed - 1, DATABASES.size())).getSettings());
    scenario.settings.putAll(Map.of("failover.require_quorum", false, "load.rate", 100));
    if (scenario.random.nextBoolean()) {
      scenario.settings.put("replication.mode", "async");
    }
    scenario.setFault(
        "3s",
        List.of(
            Steps.createStep("link-stall", PRIMARY, Map.of("peers", "replica-1")),
            Steps.createWait("1s"),
            Steps.createStep(
                "link-reset", List.of("failover-manager"), Map.of("peers", "replica-2")),
            Steps.markAsFault(Steps.createSignal(PRIMARY, "kill")),
            Map.of("action", "heal", "trigger", "promotion", "offset", "200ms..2s"),
            Steps.createStep(
                "signal",
                List.of("current-primary"),
                Map.of("signal", "kill", "trigger", "ack", "offset", "0..1s")),
            Steps.createStep("restart", PRIMARY, Map.of("trigger", "promotion"))));
    int controllerFault = Math.floorMod(seed - 1, 3);
    if (controllerFault > 0) {
      List<Map<String, Object>> steps = new ArrayList<>();
      steps.add(Steps.createWait(scenario.drawDuration(1000, 4500)));
      steps.add(
          controllerFault == 1
              ? Steps.createStep(
                  "signal",
                  CONTROLLER,
                  Map.of("signal", "stop", "duration", scenario.drawDuration(500, 3000)))
              : Steps.createKill(CONTROLLER, true));
      scenario.addHarnessFault("fault", steps);
    }
  }
}
