package org.lossmeter.settings;

/** The kinds of process in a trial. */
public enum Role implements Labeled {
  CONTROLLER,
  WORKER,
  LEDGER,
  DATABASE,

  /** Any process of the system under test that is not a database server. */
  FAILOVER_MANAGER;

  /** Returns the default name of process {@code number}, counted from 1. */
  public String formatName(int number) {
    return this == CONTROLLER || this == FAILOVER_MANAGER ? getLabel() : getLabel() + "-" + number;
  }

  public boolean isUnderTest() {
    return this == DATABASE || this == FAILOVER_MANAGER;
  }
}
