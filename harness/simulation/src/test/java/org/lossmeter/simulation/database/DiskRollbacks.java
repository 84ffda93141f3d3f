package org.lossmeter.simulation.database;

import org.lossmeter.simulation.kernel.Simulator;
import org.lossmeter.storage.MemoryStorage;

/**
 * Restarts one node with an empty disk or an earlier copy. The instants of the copy and of the
 * restart are arbitrary, whatever the failover manager has seen.
 */
final class DiskRollbacks {
  private static final double EMPTY_DISK_PROBABILITY = 0.15;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Invariants invariants;
  private MemoryStorage snapshot;
  private int rollbackCount;

  DiskRollbacks(SimulatedCluster cluster, SimulatedNode node, Invariants invariants) {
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
    if (snapshot == null || simulator.drawBoolean(0.5)) {
      snapshot = node.copyDisk();
    } else {
      node.crashAndRestart(false);
      node.replaceDisk(
          simulator.drawBoolean(EMPTY_DISK_PROBABILITY) ? new MemoryStorage() : snapshot);
      invariants.resetHighestTerm(node);
      rollbackCount++;
    }
    simulator.scheduleTask(cluster.drawFaultNanos() / 2, () -> runUntil(endNanos));
  }
}
