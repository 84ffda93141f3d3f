package org.lossmeter.simulation.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lossmeter.simulation.kernel.Simulator;

/** Draws the faults of ledger nodes and links. */
final class FaultInjector {
  private final Simulator simulator;
  private final LedgerNetwork network;
  private final List<SimulatedNode> nodes;
  private final InvariantChecker checker;
  private final boolean minorityOnly;
  private final double crashProbability;
  private final int maxFaultMillis;
  private final long[] impairedUntilNanos;

  FaultInjector(
      Simulator simulator,
      LedgerNetwork network,
      List<SimulatedNode> nodes,
      InvariantChecker checker) {
    this.simulator = simulator;
    this.network = network;
    this.nodes = nodes;
    this.checker = checker;
    minorityOnly = simulator.drawBoolean(0.65);
    crashProbability = simulator.drawElement(List.of(0.0, 0.3, 0.9));
    maxFaultMillis = simulator.drawElement(List.of(200, 2_000, 6_000));
    impairedUntilNanos = new long[nodes.size()];
  }

  /** Returns whether only a minority of nodes is ever impaired at one time. */
  boolean isMinorityOnly() {
    return minorityOnly;
  }

  /** Starts the nodes, sometimes one of them seconds late. */
  void startNodes() {
    SimulatedNode lateNode = simulator.drawBoolean(0.2) ? simulator.drawElement(nodes) : null;
    for (SimulatedNode node : nodes) {
      simulator.scheduleTask(simulator.drawNanos(node == lateNode ? 8_000 : 300), node::start);
    }
  }

  void injectNodeFault() {
    if (!minorityOnly && simulator.drawBoolean(0.1)) {
      pauseMajority();
      return;
    }
    SimulatedNode node = simulator.drawElement(nodes);
    long impairedCount = nodes.stream().filter(other -> other == node || isImpaired(other)).count();
    if (minorityOnly && 2 * impairedCount > nodes.size()) {
      return;
    }
    long durationNanos = simulator.drawNanos(maxFaultMillis);
    impairedUntilNanos[node.getIndex()] =
        Math.max(impairedUntilNanos[node.getIndex()], simulator.getNowNanos() + durationNanos);
    if (simulator.drawBoolean(crashProbability)) {
      node.crash(durationNanos);
    } else if (simulator.drawBoolean(0.5)) {
      node.pause(durationNanos);
    } else {
      blockLinks(node.getIndex(), 0.7, durationNanos);
    }
  }

  /** Disk faults may hit any number of nodes: they delay commits, and never invalidate. */
  void injectDiskFault() {
    SimulatedNode node = simulator.drawElement(nodes);
    if (simulator.drawBoolean(0.5)) {
      node.stallDisk(simulator.drawNanos(maxFaultMillis));
    } else {
      node.getDisk().failWrites(simulator.drawNanos(maxFaultMillis));
    }
  }

  /**
   * With {@code probability} for each node, blocks its link to {@code host} in one or both ways.
   */
  void blockLinks(int host, double probability, long durationNanos) {
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      if (simulator.drawBoolean(probability)) {
        int direction = simulator.getRandom().nextInt(4);
        network.blockLink(host, nodeIndex, direction == 0 ? 0 : durationNanos);
        network.blockLink(nodeIndex, host, direction == 1 ? 0 : durationNanos);
      }
    }
  }

  private void pauseMajority() {
    List<SimulatedNode> candidates = new ArrayList<>(nodes);
    Collections.shuffle(candidates, simulator.getRandom());
    List<SimulatedNode> majority =
        candidates.subList(0, simulator.getRandom().nextInt(nodes.size() / 2, nodes.size()) + 1);
    if (majority.stream().allMatch(SimulatedNode::isInService)) {
      long durationNanos = simulator.drawNanos(6_000);
      majority.forEach(node -> node.pause(durationNanos));
      checker.recordOutage(durationNanos);
    }
  }

  private boolean isImpaired(SimulatedNode node) {
    return !node.isInService() || simulator.getNowNanos() < impairedUntilNanos[node.getIndex()];
  }
}
