package org.lossmeter.coordinator.placement;

/** Which machines the ledger nodes of compact trials prefer. See journal/density.md. */
enum LedgerPolicy {
  /**
   * Machines without workers and database nodes, whose loss costs no round. Many attempts depend on
   * such a machine, so it is filled only in part while others are emptier.
   */
  DEDICATED,

  /**
   * The capacity that is too small for another trial, evenly. Machines that run a trial come first,
   * because long trials start first and the node then does not delay the machine's draining.
   */
  SHARED;

  /** About 35 nodes on four cores. */
  private static final double MAX_DEDICATED_UTILIZATION = 0.32;

  /**
   * Returns a value that is lowest for the preferred machine.
   *
   * @param loaded {@code machine} with the node's reservation
   * @param dataPath what the node's trial needs on the machine of its workers and database nodes
   */
  double computeRank(MachineLoad machine, MachineLoad loaded, Resources dataPath) {
    boolean hasDataPath = machine.hasDataPath();
    if (this == DEDICATED) {
      double utilization = loaded.computeUtilization();
      return !hasDataPath && utilization <= MAX_DEDICATED_UTILIZATION ? -utilization : utilization;
    }
    double trialCount = loaded.computeFittingCount(dataPath);
    boolean displacesTrial = trialCount < Math.floor(machine.computeFittingCount(dataPath));
    return (displacesTrial ? 2 : 0) + (hasDataPath ? 0 : 1) - trialCount % 1;
  }
}
