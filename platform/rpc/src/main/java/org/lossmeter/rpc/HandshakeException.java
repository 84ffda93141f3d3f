package org.lossmeter.rpc;

import java.io.IOException;

/** The server refused a {@link Handshake}; the message gives its reason. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1;

  public HandshakeException(String message) {
    super(message);
  }
}
