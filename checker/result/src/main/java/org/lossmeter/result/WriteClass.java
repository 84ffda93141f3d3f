package org.lossmeter.result;

/** The three classes that partition the issued writes. */
public enum WriteClass {
  /** In the new primary's state, whatever the outcome. */
  PRESENT,
  /** Acknowledged, and in neither the state nor the log. */
  LOST,
  /** Only in the log, or in neither the state nor the log with no ack in the ledger. */
  INDETERMINATE
}
