package org.lossmeter.settings;

/** What one write does on a database with transactions. */
public enum WorkloadType implements Labeled {
  /** Inserts a probe row. */
  APPEND,
  /** Also debits one account and credits another, in the same transaction. */
  TRANSFER
}
