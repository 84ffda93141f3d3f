package org.lossmeter.settings;

/** The fault primitives. */
public enum Action implements Labeled {
  SIGNAL,
  POWER_CUT,
  RESTART,
  SNAPSHOT,
  WIPE,
  LINK_STALL,
  LINK_DELAY,
  LINK_LIMIT,
  LINK_RESET,
  DISK_STALL,
  DISK_DELAY,
  DISK_FULL,
  APPLY_STALL,
  LOAD_BURST,
  SWITCHOVER,
  PROMOTE,
  REPOINT,
  PURGE_RELAY_LOG,
  CHANGE_SETTING,
  WAIT,
  HEAL,
  EXTERNAL;

  public boolean isLinkFault() {
    return this == LINK_STALL || this == LINK_DELAY || this == LINK_LIMIT || this == LINK_RESET;
  }

  /** Returns whether the action is a command that an operator sends to a running server. */
  public boolean isServerCommand() {
    return this == PROMOTE || this == REPOINT || this == PURGE_RELAY_LOG || this == CHANGE_SETTING;
  }
}
