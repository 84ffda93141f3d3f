package org.lossmeter.adapter;

/** How much of its history a node's commit log still holds. */
public enum LogCoverage {
  COMPLETE,

  /**
   * The server has deleted or lost a part of the log, so the state may hold rows that the log
   * lacks.
   */
  PURGED
}
