package org.lossmeter.oracle.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Draws a step list: degradations of the cluster, a fault of the primary, and follow-up steps. It
 * tracks which nodes are dead, so that every step has a valid target.
 */
final class StepGenerator {
  private static final String PRIMARY = "primary";
  private static final List<String> REPLICAS = List.of("replica-1", "replica-2");

  private final Scenario scenario;
  private final GeneratedDatabase database;
  private final int detectionMillis;
  private final List<Map<String, Object>> steps = new ArrayList<>();
  private final Set<String> deadNodes = new TreeSet<>();
  private boolean hasRestartedReplica;

  StepGenerator(Scenario scenario, GeneratedDatabase database, int detectionMillis) {
    this.scenario = scenario;
    this.database = database;
    this.detectionMillis = detectionMillis;
  }

  List<Map<String, Object>> drawSteps() {
    for (int remaining = scenario.random.nextInt(3); remaining > 0; remaining--) {
      addDegradation();
      steps.add(Steps.createWait(scenario.drawDuration(200, 1200)));
    }
    addFailure(PRIMARY);
    steps.add(Steps.markAsFault(steps.remove(steps.size() - 1)));
    restartReplicas();
    if (scenario.random.nextInt(4) > 0) {
      addFollowUp();
    }
    if (database == GeneratedDatabase.BUILTIN
        && hasRestartedReplica
        && deadNodes.contains(PRIMARY)) {
      // Safe settings elect no restarted replica while the primary is missing.
      steps.add(Steps.createWait((detectionMillis + 2000) + "ms"));
      restartNodes(List.of(PRIMARY));
    }
    return steps;
  }

  private void addDegradation() {
    List<String> actions = new ArrayList<>(List.of("link-delay", "link-stall", "link-reset"));
    if (steps.isEmpty()) {
      actions.addAll(List.of("kill", "stop"));
      if (database.acceptsApplyStall()) {
        actions.add("apply-stall");
      }
      if (database.acceptsDiskFaults()) {
        actions.add("disk-delay");
      }
    }
    String action = scenario.drawElement(actions);
    List<String> replica = List.of(scenario.drawElement(listLiveReplicas()));
    List<String> replicas = scenario.random.nextBoolean() ? replica : listLiveReplicas();
    Map<String, Object> options = drawOptions(action);
    if (action.startsWith("link")) {
      options.put("peers", replicas);
      addStep(action, List.of(PRIMARY), options);
    } else {
      addStep(action, action.equals("apply-stall") ? replicas : replica, options);
    }
  }

  private void addFailure(String node) {
    List<String> actions =
        new ArrayList<>(
            List.of("kill", "kill", "term", "stop", "link-stall", "link-stall", "link-reset"));
    if (database.acceptsDiskFaults()) {
      actions.addAll(List.of("power-cut", "power-cut", "disk-stall"));
    }
    String action = scenario.drawElement(actions);
    Map<String, Object> options = drawOptions(action);
    Set<String> targets = new TreeSet<>(List.of(node));
    if (action.startsWith("link")) {
      List<String> peers =
          scenario.drawElement(
              List.of(
                  List.of("peers"),
                  List.of("peers", "clients"),
                  List.of("peers", "even-workers"),
                  List.of("failover-manager")));
      options.put("peers", peers);
      if (peers.contains("even-workers")) {
        targets.add("odd-workers");
      }
    } else if (isFatal(action) && scenario.random.nextInt(3) == 0) {
      targets.addAll(
          listLiveReplicas().subList(0, scenario.random.nextInt(listLiveReplicas().size()) + 1));
    }
    addStep(action, List.copyOf(targets), options);
  }

  private void addFollowUp() {
    steps.add(
        scenario.random.nextBoolean()
            ? Map.of(
                "action", "wait", "until", "promotion", "duration", (detectionMillis + 3000) + "ms")
            : Steps.createWait(drawDurationAroundDetection()));
    if (scenario.random.nextBoolean()) {
      steps.add(Map.of("action", "heal"));
    }
    boolean failsAgain = database.acceptsSeveralPromotions() && scenario.random.nextBoolean();
    if (deadNodes.contains(PRIMARY) && (failsAgain || scenario.random.nextBoolean())) {
      if (database.acceptsDiskFaults() && scenario.random.nextInt(4) == 0) {
        steps.add(Steps.createStep("wipe", List.of(PRIMARY), Map.of()));
      }
      restartNodes(List.of(PRIMARY));
    }
    if (failsAgain) {
      steps.add(Steps.createWait(scenario.drawDuration(1000, 3000)));
      if (scenario.random.nextInt(3) == 0) {
        steps.add(Map.of("action", "switchover"));
      } else {
        // A former replica may be the primary by now.
        addFailure(scenario.drawElement(REPLICAS));
        restartReplicas();
      }
    }
  }

  private void restartReplicas() {
    List<String> deadReplicas = REPLICAS.stream().filter(deadNodes::contains).toList();
    if (!deadReplicas.isEmpty()) {
      hasRestartedReplica = true;
      steps.add(Steps.createWait(drawDurationAroundDetection()));
      restartNodes(scenario.random.nextInt(3) == 0 ? List.copyOf(deadNodes) : deadReplicas);
    }
  }

  private void restartNodes(List<String> nodes) {
    steps.add(Steps.createStep("restart", nodes, Map.of()));
    nodes.forEach(deadNodes::remove);
  }

  private void addStep(String action, List<String> targets, Map<String, Object> options) {
    if (isFatal(action)) {
      deadNodes.addAll(targets);
    }
    boolean isSignal = Set.of("kill", "term", "stop").contains(action);
    if (isSignal) {
      options.put("signal", action);
    }
    steps.add(Steps.createStep(isSignal ? "signal" : action, targets, options));
  }

  private Map<String, Object> drawOptions(String action) {
    Map<String, Object> options = new TreeMap<>();
    if (action.endsWith("delay")) {
      options.put("delay", scenario.drawDuration(50, 1500));
    }
    if (action.startsWith("link")) {
      options.put(
          "direction", scenario.drawElement(List.of("both", "both", "outbound", "inbound")));
    }
    if (!isFatal(action) && scenario.random.nextBoolean()) {
      options.put("duration", drawDurationAroundDetection());
    }
    return options;
  }

  private String drawDurationAroundDetection() {
    return scenario.drawDuration(detectionMillis / 2, detectionMillis * 5 / 2);
  }

  private List<String> listLiveReplicas() {
    return REPLICAS.stream().filter(replica -> !deadNodes.contains(replica)).toList();
  }

  private static boolean isFatal(String action) {
    return Set.of("kill", "term", "power-cut").contains(action);
  }
}
