package org.lossmeter.adapter;

/** How much of its history a node's commit log still holds. */
public enum LogCoverage {
  COMPLETE,

  /**
   * The server has deleted the log's oldest part, so the state may hold rows that the log lacks.
   */
  PURGED
}
