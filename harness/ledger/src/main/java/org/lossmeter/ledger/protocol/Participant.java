package org.lossmeter.ledger.protocol;

/**
 * A state machine that sends requests through a {@link Network}. It reads no clock and performs no
 * I/O of its own, and one thread makes all calls. Times are on the caller's monotonic clock.
 */
public interface Participant {
  long getTickIntervalNanos();

  /** Sends heartbeats and retransmissions. */
  void handleTick(long nowNanos);

  /** Reports a new connection, so that retransmission need not wait for a tick. */
  void handleConnect(int nodeIndex, long nowNanos);

  void handleReply(int nodeIndex, Message reply, long nowNanos);

  /** Reports that the node's machine refused a connection, so the node is probably dead. */
  default void handleRefusal(int nodeIndex) {}
}
