package org.lossmeter.settings;

/** When a node confirms a write: after its fsync, or on receipt. */
public enum AckPoint implements Labeled {
  FSYNC,
  RECEIVE
}
