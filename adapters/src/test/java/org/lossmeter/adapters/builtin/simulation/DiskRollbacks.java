package org.lossmeter.adapters.builtin.simulation;

import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapters.builtin.NodeReports;
import org.lossmeter.storage.simulation.MemoryStorage;

/**
 * Repeatedly copies one node's disk and later restarts the node from the copy. A copy is restored
 * only after a manager has seen a newer state: before that, no process can tell it from a crash.
 */
final class DiskRollbacks {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final SimulatedManager manager;
  private final Invariants invariants;
  private MemoryStorage snapshot;
  private NodeStatus snapshotStatus;
  private int rollbackCount;

  DiskRollbacks(
      Simulation simulation, SimulatedNode node, SimulatedManager manager, Invariants invariants) {
    this.simulation = simulation;
    this.node = node;
    this.manager = manager;
    this.invariants = invariants;
  }

  int getRollbackCount() {
    return rollbackCount;
  }

  void runUntil(long endNanos) {
    if (simulation.getQueue().getNanoTime() > endNanos) {
      return;
    }
    if (node.getDatabase() != null) {
      if (snapshot == null) {
        takeSnapshot();
      } else if (isNewerThanSnapshot(manager.findLastStatus(node.getName()))) {
        restoreSnapshot();
      }
    }
    simulation.getQueue().scheduleEvent(simulation.drawFaultNanos() / 2, () -> runUntil(endNanos));
  }

  private void takeSnapshot() {
    snapshot = node.copyDisk();
    snapshotStatus = NodeReports.convertToStatus(node.getDatabase().createReport());
  }

  private void restoreSnapshot() {
    node.crashProcess(false);
    node.replaceDisk(snapshot);
    invariants.resetHighestTerm(node);
    snapshot = null;
    rollbackCount++;
  }

  private boolean isNewerThanSnapshot(NodeStatus status) {
    return status != null
        && (status.term() > snapshotStatus.term()
            || (status.synced().term() == snapshotStatus.term()
                && status.synced().compareTo(snapshotStatus.received()) > 0));
  }
}
