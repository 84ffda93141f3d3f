package org.lossmeter.adapter;

/**
 * A load connection was closed to keep a server's last connections free. No client may be left to
 * receive an ack, so one such refusal during a fault rules out {@code zero_loss}.
 */
public final class ConnectionLimitException extends PermanentSetupException {
  private static final long serialVersionUID = 1L;

  public ConnectionLimitException(String message) {
    super(message);
  }
}
