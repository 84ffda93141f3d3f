package org.lossmeter.ledger.protocol;

/** Whether a ledger node's replies count. Only those of {@link #IN_SERVICE} do. */
public enum NodeState {
  /** A first incarnation that knows of no contact among a majority yet. */
  STARTING,
  /** A later incarnation that has not caught up yet. */
  RECOVERING,
  IN_SERVICE,
  /** A node that has heard of a later incarnation of itself. It never sends a message again. */
  REPLACED
}
