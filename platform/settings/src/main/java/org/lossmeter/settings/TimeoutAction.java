package org.lossmeter.settings;

/** What a client does when a write reaches {@code load.timeout}. */
public enum TimeoutAction implements Labeled {
  CLOSE,
  /** Cancels the statement, as a driver's query timeout does. */
  CANCEL,
  /** Half of the clients close, and the others cancel. */
  BOTH
}
