package org.lossmeter.adapter;

/** How much of its history a node's commit log still holds. */
public enum LogCoverage {
  COMPLETE,

  /**
   * The server has deleted the start of the log, but {@link RowReader#readNewRows} has refused
   * every cursor from which the log was not whole.
   */
  EXPIRED,

  /**
   * The server has deleted or lost a part of the log, so the state may hold rows that the log
   * lacks.
   */
  PURGED
}
