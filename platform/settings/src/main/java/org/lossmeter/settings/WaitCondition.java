package org.lossmeter.settings;

/** What a wait step can wait for, other than a duration. */
public enum WaitCondition implements Labeled {
  PROMOTION
}
