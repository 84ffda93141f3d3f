package org.lossmeter.simulation.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lossmeter.simulation.kernel.RandomStream;
import org.lossmeter.simulation.kernel.Simulator;

/** Draws the faults of ledger nodes and links. */
final class FaultInjector {
  private static final int MAX_REPLACEMENT_COUNT = 8;

  private final Simulator simulator;
  private final RandomStream random;
  private final LedgerNetwork network;
  private final List<SimulatedNode> nodes;
  private final InvariantChecker checker;
  private final boolean minorityOnly;
  private final double crashProbability;
  private final int maxFaultMillis;
  private final long[] impairedUntilNanos;
  private int replacementCount;

  FaultInjector(
      Simulator simulator,
      LedgerNetwork network,
      List<SimulatedNode> nodes,
      InvariantChecker checker) {
    this.simulator = simulator;
    random = simulator.getRandom("faults");
    this.network = network;
    this.nodes = nodes;
    this.checker = checker;
    minorityOnly = random.drawBoolean(0.65);
    crashProbability = random.drawElement(List.of(0.0, 0.3, 0.9));
    maxFaultMillis = random.drawElement(List.of(200, 2_000, 6_000));
    impairedUntilNanos = new long[nodes.size()];
  }

  /** Returns whether only a minority of nodes is ever impaired at one time. */
  boolean isMinorityOnly() {
    return minorityOnly;
  }

  /** Starts the nodes, sometimes one of them seconds late. */
  void startNodes() {
    SimulatedNode lateNode = random.drawBoolean(0.2) ? random.drawElement(nodes) : null;
    for (SimulatedNode node : nodes) {
      simulator.scheduleTask(random.drawNanos(node == lateNode ? 8_000 : 300), node::start);
    }
  }

  void injectNodeFault() {
    if (!minorityOnly && random.drawBoolean(0.1)) {
      pauseMajority();
      return;
    }
    SimulatedNode node = random.drawElement(nodes);
    if (!mayImpair(node)) {
      return;
    }
    long durationNanos = random.drawNanos(maxFaultMillis);
    markImpaired(node, durationNanos);
    if (random.drawBoolean(crashProbability)) {
      node.crash(durationNanos);
    } else if (random.drawBoolean(0.5)) {
      node.pause(durationNanos);
    } else {
      blockLinks(node.getHost(), 0.7, durationNanos);
    }
  }

  /**
   * Moves a node to an empty machine. The former one is dead, paused, cut off from some peers, or
   * even healthy, and each of those returns while some participants still dial it.
   */
  void replaceNode() {
    SimulatedNode former = random.drawElement(nodes);
    if (!mayImpair(former)
        || replacementCount == MAX_REPLACEMENT_COUNT
        || !nodes.stream().allMatch(SimulatedNode::hasStarted)) {
      return;
    }
    long durationNanos = random.drawNanos(maxFaultMillis);
    switch (random.nextInt(4)) {
      case 0 -> former.crash(durationNanos);
      case 1 -> former.pause(durationNanos);
      case 2 -> blockLinks(former.getHost(), 0.7, durationNanos);
      default -> {}
    }
    SimulatedNode replacement =
        former.createReplacement(LedgerNetwork.FIRST_SPARE_HOST + replacementCount++);
    nodes.set(former.getIndex(), replacement);
    int maxPlanDelayMillis = random.drawElement(List.of(20, 1_000, 4_000));
    markImpaired(replacement, maxPlanDelayMillis * Simulator.MILLISECOND);
    network.announceReplacement(replacement, () -> random.drawNanos(maxPlanDelayMillis));
    simulator.scheduleTask(random.drawNanos(300), replacement::start);
  }

  int getReplacementCount() {
    return replacementCount;
  }

  /** Disk faults may hit any number of nodes: they delay commits, and never invalidate. */
  void injectDiskFault() {
    SimulatedNode node = random.drawElement(nodes);
    if (random.drawBoolean(0.5)) {
      node.stallDisk(random.drawNanos(maxFaultMillis));
    } else {
      node.getDisk().failWrites(random.drawNanos(maxFaultMillis));
    }
  }

  /**
   * With {@code probability} for each node, blocks its link to {@code host} in one or both ways.
   */
  void blockLinks(int host, double probability, long durationNanos) {
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      if (random.drawBoolean(probability)) {
        int direction = random.nextInt(4);
        int nodeHost = nodes.get(nodeIndex).getHost();
        network.blockLink(host, nodeHost, direction == 0 ? 0 : durationNanos);
        network.blockLink(nodeHost, host, direction == 1 ? 0 : durationNanos);
      }
    }
  }

  private void pauseMajority() {
    List<SimulatedNode> candidates = new ArrayList<>(nodes);
    Collections.shuffle(candidates, random);
    List<SimulatedNode> majority =
        candidates.subList(0, random.nextInt(nodes.size() / 2, nodes.size()) + 1);
    if (majority.stream().allMatch(SimulatedNode::isInService)) {
      long durationNanos = random.drawNanos(6_000);
      majority.forEach(node -> node.pause(durationNanos));
      checker.recordOutage(durationNanos);
    }
  }

  private boolean mayImpair(SimulatedNode node) {
    long impairedCount = nodes.stream().filter(other -> other == node || isImpaired(other)).count();
    return !minorityOnly || 2 * impairedCount <= nodes.size();
  }

  private void markImpaired(SimulatedNode node, long durationNanos) {
    impairedUntilNanos[node.getIndex()] =
        Math.max(impairedUntilNanos[node.getIndex()], simulator.getNowNanos() + durationNanos);
  }

  private boolean isImpaired(SimulatedNode node) {
    return !node.isInService() || simulator.getNowNanos() < impairedUntilNanos[node.getIndex()];
  }
}
