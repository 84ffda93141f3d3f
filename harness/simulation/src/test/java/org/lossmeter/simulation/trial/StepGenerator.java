package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.lossmeter.simulation.kernel.Simulator;

/** Draws a fault's step list, as YAML. Its durations lie on both sides of the detection timeout. */
final class StepGenerator {
  private static final List<String> NODES = List.of("primary", "replica-1", "replica-2");

  private final Simulator simulator;
  private final int detectionMillis;
  private final List<String> steps = new ArrayList<>();
  private final List<Integer> injectionIndexes = new ArrayList<>();
  private final Set<String> deadNodes = new TreeSet<>();
  private boolean snapshotTaken;

  StepGenerator(Simulator simulator, int detectionMillis) {
    this.simulator = simulator;
    this.detectionMillis = detectionMillis;
  }

  String drawSteps() {
    List<Runnable> generators =
        List.of(
            () -> addKill(drawNode()),
            () -> addRestart(deadNodes.stream().findFirst().orElseGet(this::drawNode)),
            this::addLinkFault,
            this::addLinkFault,
            this::addNodeStall,
            this::addManagerFault,
            this::addFailback,
            () -> addInjection("switchover"),
            () -> steps.add("heal"),
            () -> {
              snapshotTaken = true;
              steps.add("snapshot, target: databases");
            });
    int minInjectionCount = simulator.getRandom().nextInt(1, 5);
    while (injectionIndexes.size() < minInjectionCount) {
      simulator.drawElement(generators).run();
      addOptionalWait();
    }
    return formatSteps();
  }

  /** The primary crashes again so soon after each restart that no poll may see that process. */
  String drawCrashLoop() {
    snapshotTaken = true;
    steps.add("snapshot, target: databases");
    steps.add("wait, duration: " + drawDuration());
    for (int remaining = simulator.getRandom().nextInt(1, 3); remaining > 0; remaining--) {
      addRestart("primary");
      steps.add("wait, duration: " + simulator.getRandom().nextInt(20, 400) + "ms");
      addKill("primary");
    }
    if (simulator.drawBoolean(0.5)) {
      addOptionalWait();
      addRestart("primary");
    }
    return formatSteps();
  }

  private String formatSteps() {
    int referenceIndex =
        simulator.drawBoolean(0.6)
            ? injectionIndexes.get(0)
            : simulator.drawElement(injectionIndexes);
    steps.set(referenceIndex, steps.get(referenceIndex) + ", name: fault");
    return steps.stream().map(step -> "{action: " + step + "}").toList().toString();
  }

  private void addKill(String node) {
    if (deadNodes.add(node)) {
      addInjection(drawChoice("signal, signal: kill", "power-cut") + ", target: " + node);
    }
  }

  private void addRestart(String node) {
    addKill(node);
    if (simulator.drawBoolean(0.25)) {
      addInjection("wipe, target: " + node + (snapshotTaken ? ", wipe: snapshot" : ""));
    }
    deadNodes.remove(node);
    addInjection("restart, target: " + node);
  }

  private void addLinkFault() {
    addInjection(
        drawChoice("link-stall", "link-stall", "link-reset", "link-delay, delay: " + drawDuration())
            + ", target: "
            + drawNode()
            + ", peers: "
            + drawChoice(
                "peers", "peers", "[peers, clients]", "databases", "failover-manager", "all")
            + ", direction: "
            + drawChoice("both", "both", "outbound", "inbound")
            + drawOptionalDuration());
  }

  private void addNodeStall() {
    addInjection(
        drawChoice(
                "signal, signal: stop",
                "disk-stall",
                "apply-stall",
                "disk-delay, delay: " + drawDuration())
            + ", target: "
            + (simulator.drawBoolean(0.2) ? "replicas" : drawNode())
            + drawOptionalDuration());
  }

  private void addManagerFault() {
    addInjection(
        "signal, target: failover-manager, signal: "
            + drawChoice("kill", "stop" + drawOptionalDuration()));
  }

  /** The first primary is replaced, returns, and may get its role back. */
  private void addFailback() {
    boolean killed = simulator.drawBoolean(0.5);
    addInjection("link-stall, target: primary, peers: peers");
    if (killed) {
      addOptionalWait();
      addKill("primary");
    }
    steps.add("wait, until: promotion");
    boolean successorFails = simulator.drawBoolean(0.5);
    if (successorFails) {
      NODES.subList(1, simulator.getRandom().nextInt(2, 4)).forEach(this::addKill);
    }
    steps.add("heal");
    if (killed) {
      addRestart("primary");
    }
    if (!successorFails) {
      addOptionalWait();
      addInjection("switchover");
    }
  }

  private void addOptionalWait() {
    if (simulator.drawBoolean(0.6)) {
      steps.add(
          simulator.drawBoolean(0.75)
              ? "wait, duration: " + drawDuration()
              : "wait, until: promotion" + drawOptionalDuration());
    }
  }

  private void addInjection(String step) {
    injectionIndexes.add(steps.size());
    steps.add(step);
  }

  private String drawNode() {
    return simulator.drawBoolean(0.4) ? "primary" : simulator.drawElement(NODES);
  }

  private String drawOptionalDuration() {
    return simulator.drawBoolean(0.5) ? ", duration: " + drawDuration() : "";
  }

  private String drawDuration() {
    return simulator.getRandom().nextInt(20, 2 * detectionMillis) + "ms";
  }

  private String drawChoice(String... choices) {
    return simulator.drawElement(List.of(choices));
  }
}
