package org.lossmeter.adapter;

import java.io.IOException;

/**
 * A load connection was closed because a primary near its connection limit admits only one per
 * {@code load.timeout}. The worker then keeps its last waiting write in flight.
 */
public final class ConnectionThrottleException extends IOException {
  private static final long serialVersionUID = 1L;

  public ConnectionThrottleException(String message) {
    super(message);
  }
}
