package org.lossmeter.simulation.database;

/**
 * Defects that the simulation adds around the production classes to prove that its checks can fail.
 */
public enum InjectedBug {
  NONE,
  /** The state of a new primary is read before it has applied its log. */
  READ_BEFORE_APPLY,
  /** An fsync returns without making anything durable. */
  ACK_BEFORE_FSYNC,
  /** A fence reports the node's position but leaves it replicating in the old term. */
  REPORT_WITHOUT_FENCE,
  /** A node reports its applied position as its received position. */
  REPORT_APPLIED_AS_RECEIVED,
  /** Only the first two changes of a node's term file reach its disk. */
  TERM_NOT_DURABLE,
  /** A batch counts as confirmed once the primary has sent it. */
  ACK_ON_SEND
}
