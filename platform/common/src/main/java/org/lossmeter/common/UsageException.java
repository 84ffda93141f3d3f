package org.lossmeter.common;

import java.util.List;

/** An error in the user's input. The command line prints the message and exits with code 2. */
public final class UsageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UsageException(String message) {
    super(message);
  }

  public UsageException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Throws one exception with a line for each of {@code errors}, unless there is none. */
  public static void throwIfAny(List<String> errors) {
    if (!errors.isEmpty()) {
      throw new UsageException(String.join("\n", errors));
    }
  }
}
