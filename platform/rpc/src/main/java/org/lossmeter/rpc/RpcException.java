package org.lossmeter.rpc;

/**
 * The server received a call and failed it; the message is the server's. A call that fails with an
 * {@link java.io.IOException} instead may or may not have run.
 */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RpcException(String message) {
    super(message);
  }
}
