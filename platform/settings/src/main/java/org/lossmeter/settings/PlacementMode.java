package org.lossmeter.settings;

/** How a trial's processes are assigned to machines. */
public enum PlacementMode implements Labeled {
  /** {@link #COMPACT} if the trial fits one machine and has no external step. */
  AUTO,
  /** Workers, database nodes and failover manager on one machine; ledger nodes on others. */
  COMPACT,
  /** Every database node on a machine of its own. */
  SPREAD
}
