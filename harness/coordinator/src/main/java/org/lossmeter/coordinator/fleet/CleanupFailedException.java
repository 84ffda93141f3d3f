package org.lossmeter.coordinator.fleet;

/** A failed {@code cleanup_hook} may have left a fault in place, so no further attempt starts. */
public final class CleanupFailedException extends Exception {
  private static final long serialVersionUID = 1;

  CleanupFailedException(String message) {
    super(message);
  }
}
