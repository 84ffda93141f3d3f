package org.lossmeter.adapter;

import java.io.IOException;

/**
 * A failure that no retry can cure, such as a refused login or a server setting that contradicts
 * the trial's settings. During set-up it ends the trial at once. The message names the node and
 * includes the server's own text.
 */
public sealed class PermanentSetupException extends IOException permits ConnectionLimitException {
  private static final long serialVersionUID = 1L;

  public PermanentSetupException(String message) {
    super(message);
  }

  public PermanentSetupException(String message, Throwable cause) {
    super(message, cause);
  }
}
