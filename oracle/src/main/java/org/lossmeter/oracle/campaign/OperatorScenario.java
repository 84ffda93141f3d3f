package org.lossmeter.oracle.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * An operator promotes, repoints, kills and restarts nodes without fencing, while their links to
 * the controller, the clients and each other fail. One primary remains at the end.
 */
final class OperatorScenario {
  private static final List<String> NODES = List.of("database-1", "database-2", "database-3");

  private final Scenario scenario;
  private final List<Map<String, Object>> steps = new ArrayList<>();
  private final Set<String> deadNodes = new TreeSet<>();
  private String primary = NODES.get(0);

  OperatorScenario(Scenario scenario) {
    this.scenario = scenario;
  }

  void drawScenario() {
    RoundScenario.applySettings(scenario, 1, "1s");
    scenario.settings.putAll(
        Map.of(
            "database.type", "redis",
            "replication.mode", "async",
            "failover.manager", "external",
            "fault.requires_failover", false));
    cutLink(primary, "databases");
    steps.add(Steps.markAsFault(steps.remove(0)));
    for (int remaining = scenario.random.nextInt(2, 5); remaining > 0; remaining--) {
      for (int cutCount = scenario.random.nextInt(3); cutCount > 0; cutCount--) {
        cutLink(
            scenario.drawElement(NODES),
            scenario.drawElement(List.of("controller", "controller", "databases")));
      }
      steps.add(Steps.createWait(scenario.drawDuration(400, 1500)));
      replacePrimary();
      steps.add(Steps.createWait(scenario.drawDuration(600, 2000)));
    }
    NODES.stream()
        .filter(node -> !node.equals(primary) && !deadNodes.contains(node))
        .forEach(this::repointNode);
    steps.add(Map.of("action", "heal"));
    scenario.setFault("3s", steps);
  }

  private void replacePrimary() {
    String oldPrimary = primary;
    if (scenario.random.nextBoolean()) {
      steps.add(Steps.createSignal(List.of(oldPrimary), "kill"));
      deadNodes.add(oldPrimary);
    } else {
      cutLink(oldPrimary, scenario.drawElement(List.of("clients", "worker-1")));
    }
    steps.add(Steps.createWait("400ms"));
    primary = scenario.drawElement(NODES);
    if (deadNodes.remove(primary)) {
      if (scenario.random.nextBoolean()) {
        addStep("wipe", primary, Map.of());
      }
      addStep("restart", primary, Map.of());
    }
    addStep("promote", primary, Map.of());
    if (!primary.equals(oldPrimary)
        && !deadNodes.contains(oldPrimary)
        && scenario.random.nextBoolean()) {
      repointNode(oldPrimary);
    }
  }

  private void repointNode(String node) {
    addStep("repoint", node, Map.of("peers", primary));
  }

  private void cutLink(String node, String peers) {
    addStep(
        "link-reset", node, Map.of("peers", peers, "duration", scenario.drawDuration(1000, 7000)));
  }

  private void addStep(String action, String node, Map<String, Object> options) {
    steps.add(Steps.createStep(action, List.of(node), options));
  }
}
