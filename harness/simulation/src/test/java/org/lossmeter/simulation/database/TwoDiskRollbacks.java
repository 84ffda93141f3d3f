package org.lossmeter.simulation.database;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * Restarts one node with an empty disk and another with an earlier copy, but never removes the last
 * durable copy of an acknowledged write. That copy can be on the node that is still catching up.
 */
final class TwoDiskRollbacks {
  private final SimulatedCluster<SimulatedNode> cluster;
  private final SimulatedNode emptiedNode;
  private final SimulatedNode restoredNode;
  private final Invariants invariants;

  TwoDiskRollbacks(
      SimulatedCluster<SimulatedNode> cluster,
      SimulatedNode emptiedNode,
      SimulatedNode restoredNode,
      Invariants invariants) {
    this.cluster = cluster;
    this.emptiedNode = emptiedNode;
    this.restoredNode = restoredNode;
    this.invariants = invariants;
  }

  void runUntil(long endNanos) {
    Simulator simulator = cluster.getSimulator();
    if (simulator.getNowNanos() > endNanos) {
      return;
    }
    if (!restoredNode.hasSnapshot() || simulator.getRandom("rollbacks").drawBoolean(0.002)) {
      restoredNode.takeSnapshot();
    } else if (simulator.getRandom("rollbacks").drawBoolean(0.002)) {
      rollBackDisk(emptiedNode, emptiedNode::wipeDisk);
    } else if (isCatchingUp(emptiedNode) && simulator.getRandom("rollbacks").drawBoolean(0.3)) {
      rollBackDisk(restoredNode, restoredNode::restoreSnapshot);
    }
    simulator.scheduleTask(Simulator.MILLISECOND, () -> runUntil(endNanos));
  }

  private void rollBackDisk(SimulatedNode node, Runnable rollback) {
    if (node.isRunning() && invariants.containsEveryAck(listDurableIdsBeside(node))) {
      node.crashAndRestart(false);
      rollback.run();
      invariants.resetHighestTerm(node);
    }
  }

  private static boolean isCatchingUp(SimulatedNode node) {
    return node.isRunning()
        && node.getStatus().diskIncomplete()
        && node.getStatus().synced().offset() > 0;
  }

  private Set<Integer> listDurableIdsBeside(SimulatedNode excluded) {
    Set<Integer> writeIds = new HashSet<>();
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.equals(excluded) && node.isRunning()) {
        List<Integer> log = node.readLogIds();
        long purgedCount = node.getStatus().received().offset() - log.size();
        writeIds.addAll(log.subList(0, (int) (node.getStatus().synced().offset() - purgedCount)));
        if (purgedCount > 0) {
          writeIds.addAll(node.readStateIds());
        }
      }
    }
    return writeIds;
  }
}
