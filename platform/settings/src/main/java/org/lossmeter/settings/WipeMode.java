package org.lossmeter.settings;

/** What a wipe step leaves on the disk: nothing, an earlier snapshot, or damaged files. */
public enum WipeMode implements Labeled {
  EMPTY,
  SNAPSHOT,
  CORRUPT
}
