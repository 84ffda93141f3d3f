package org.lossmeter.database.runtime;

/** A command was refused and changed nothing. The message starts with a RESP error code. */
public final class RefusedCommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RefusedCommandException(String message) {
    super(message, null, false, false);
  }
}
