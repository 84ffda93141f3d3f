package org.lossmeter.adapters.builtin.simulation;

import org.lossmeter.storage.simulation.MemoryStorage;

/**
 * Repeatedly copies one node's disk and later restarts the node from the copy. Both instants are
 * arbitrary.
 */
final class DiskRollbacks {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final Invariants invariants;
  private MemoryStorage snapshot;
  private int rollbackCount;

  DiskRollbacks(Simulation simulation, SimulatedNode node, Invariants invariants) {
    this.simulation = simulation;
    this.node = node;
    this.invariants = invariants;
  }

  int getRollbackCount() {
    return rollbackCount;
  }

  void runUntil(long endNanos) {
    if (simulation.getQueue().getNanoTime() > endNanos) {
      return;
    }
    if (snapshot == null || simulation.getRandom().nextBoolean()) {
      snapshot = node.copyDisk();
    } else {
      restoreSnapshot();
    }
    simulation.getQueue().scheduleEvent(simulation.drawFaultNanos() / 2, () -> runUntil(endNanos));
  }

  private void restoreSnapshot() {
    node.crashProcess(false);
    node.replaceDisk(snapshot.copy());
    invariants.resetHighestTerm(node);
    rollbackCount++;
  }
}
