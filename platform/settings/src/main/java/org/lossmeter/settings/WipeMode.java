package org.lossmeter.settings;

/** What a wipe step leaves on the disk. */
public enum WipeMode implements Labeled {
  EMPTY,
  SNAPSHOT,
  /** One byte of every file is inverted. */
  CORRUPT,
  /** The end of a database node's log is missing, even if it was synced. */
  TORN_TAIL,
  /** One byte near the end of a database node's log is inverted. */
  CORRUPT_TAIL;

  public boolean damagesLogTail() {
    return this == TORN_TAIL || this == CORRUPT_TAIL;
  }
}
