package org.lossmeter.settings;

/** An event, seen from outside the database, for which a step waits. */
public enum Trigger implements Labeled {
  /** A client receives an ack from the current primary. */
  ACK,
  /** An election is under way, or has just ended in a promotion. */
  ELECTION,
  PROMOTION,
  /** The nodes of the last restart step, or else the former primary, follow the current primary. */
  REJOIN,
  /** The nodes of {@link #REJOIN} have received what the primary had when they rejoined. */
  CAUGHT_UP
}
