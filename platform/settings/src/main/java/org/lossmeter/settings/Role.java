package org.lossmeter.settings;

/** The kinds of process in a trial. */
public enum Role implements Labeled {
  CONTROLLER,
  WORKER,
  LEDGER,
  DATABASE,
  FAILOVER_MANAGER;

  /** Returns the name of process {@code number}, counted from 1. Roles with one process omit it. */
  public String formatName(int number) {
    return this == CONTROLLER || this == FAILOVER_MANAGER ? getLabel() : getLabel() + "-" + number;
  }
}
