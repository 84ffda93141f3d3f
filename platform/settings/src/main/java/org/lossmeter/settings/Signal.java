package org.lossmeter.settings;

/** The signals that a fault step can send. */
public enum Signal implements Labeled {
  KILL,
  TERM,
  STOP,
  CONT
}
