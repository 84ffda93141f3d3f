package org.lossmeter.oracle.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Builds fault steps in the syntax of lossmeter's settings files. */
final class Steps {
  private Steps() {}

  static Map<String, Object> createStep(
      String action, List<String> targets, Map<String, Object> options) {
    Map<String, Object> step = new TreeMap<>(options);
    step.put("action", action);
    step.put("targets", targets);
    return step;
  }

  static Map<String, Object> createKill(List<String> targets, boolean autoRestart) {
    return createStep("signal", targets, Map.of("signal", "kill", "auto_restart", autoRestart));
  }

  static Map<String, Object> createSignal(List<String> targets, String signal) {
    return createStep("signal", targets, Map.of("signal", signal));
  }

  /** Returns {@code step} with the name from which loss windows are measured. */
  static Map<String, Object> markAsFault(Map<String, Object> step) {
    Map<String, Object> named = new TreeMap<>(step);
    named.put("name", "fault");
    return named;
  }

  static Map<String, Object> createWait(String duration) {
    return Map.of("action", "wait", "duration", duration);
  }

  /**
   * Kills ledger nodes and restarts them on a disk that is intact, empty, corrupt or a snapshot.
   */
  static List<Map<String, Object>> createRestart(
      List<String> targets, String diskState, String downtime) {
    List<Map<String, Object>> steps = new ArrayList<>();
    if (diskState.equals("snapshot")) {
      steps.add(createStep("snapshot", targets, Map.of()));
      steps.add(createWait("700ms"));
    }
    steps.add(createKill(targets, false));
    if (!diskState.equals("intact")) {
      steps.add(createStep("wipe", targets, Map.of("wipe", diskState)));
    }
    steps.add(createWait(downtime));
    steps.add(createStep("restart", targets, Map.of()));
    return steps;
  }
}
