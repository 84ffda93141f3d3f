package org.lossmeter.coordinator.fleet;

/**
 * An agent failed a call or did not reply, so what it holds is unknown. The exception is checked
 * and no {@link java.io.IOException}, so each caller must state what follows from that. See
 * journal/failed-calls.md.
 */
public final class FailedCallException extends Exception {
  private static final long serialVersionUID = 1;

  public FailedCallException(String message) {
    super(message);
  }
}
