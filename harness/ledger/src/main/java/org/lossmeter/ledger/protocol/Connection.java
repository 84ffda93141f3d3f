package org.lossmeter.ledger.protocol;

/** The way back to the sender of a request. */
public interface Connection {
  /** Sends {@code message} without blocking, or drops it. */
  void send(Message message);
}
