package org.lossmeter.settings;

/** The traffic that a link fault affects, seen from the step's targets. */
public enum Direction implements Labeled {
  OUTBOUND,
  INBOUND,
  BOTH
}
