package org.lossmeter.ledger.protocol;

/** One process's connections to the ledger nodes, which are indexed from 0. */
public interface Network {
  /** Sends {@code message} without blocking, or drops it. */
  void send(int nodeIndex, Message message);

  /** Sends {@code message} to every node other than the sender. */
  void broadcast(Message message);
}
