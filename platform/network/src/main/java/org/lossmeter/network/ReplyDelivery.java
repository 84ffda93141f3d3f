package org.lossmeter.network;

/** What the transport did with the replies of one client connection. Thread-safe. */
public final class ReplyDelivery {
  private volatile boolean stalled;
  private volatile boolean drained;
  private volatile boolean inHandshake;

  /** Returns whether {@code conditions.timeout_share} has begun to withhold the replies. */
  public boolean isStalled() {
    return stalled;
  }

  /**
   * Returns whether the input has ended and every byte that the socket accepted was read. If this
   * is false after the close, a reply may have been discarded.
   */
  public boolean isDrained() {
    return drained;
  }

  public boolean isInHandshake() {
    return inHandshake;
  }

  /** No reply is withheld during a handshake. Without this call, the first reply ends it. */
  public void setInHandshake(boolean newInHandshake) {
    inHandshake = newInHandshake;
  }

  public void markStalled() {
    stalled = true;
  }

  public void markDrained() {
    drained = true;
  }
}
