package org.lossmeter.simulation.database;

import org.lossmeter.simulation.kernel.Simulator;

/**
 * Restarts one node with an empty disk or an earlier copy. The instants of the copy and of the
 * restart are arbitrary, whatever the failover manager has seen.
 */
final class DiskRollbacks {
  private static final double EMPTY_DISK_PROBABILITY = 0.15;

  private final SimulatedCluster<SimulatedNode> cluster;
  private final SimulatedNode node;
  private final Invariants invariants;
  private int rollbackCount;

  DiskRollbacks(
      SimulatedCluster<SimulatedNode> cluster, SimulatedNode node, Invariants invariants) {
    this.cluster = cluster;
    this.node = node;
    this.invariants = invariants;
  }

  int getRollbackCount() {
    return rollbackCount;
  }

  void runUntil(long endNanos) {
    Simulator simulator = cluster.getSimulator();
    if (simulator.getNowNanos() > endNanos) {
      return;
    }
    if (!node.hasSnapshot() || simulator.getRandom("rollbacks").drawBoolean(0.5)) {
      node.takeSnapshot();
    } else {
      node.crashAndRestart(false);
      if (simulator.getRandom("rollbacks").drawBoolean(EMPTY_DISK_PROBABILITY)) {
        node.wipeDisk();
      } else {
        node.restoreSnapshot();
      }
      invariants.resetHighestTerm(node);
      rollbackCount++;
    }
    simulator.scheduleTask(cluster.drawFaultNanos() / 2, () -> runUntil(endNanos));
  }
}
