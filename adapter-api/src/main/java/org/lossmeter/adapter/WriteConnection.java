package org.lossmeter.adapter;

/** A pipelined connection to one node. Confined to its event loop. */
public interface WriteConnection {
  /** Returns false while the connection's send queue is full. */
  boolean isWritable();

  /** Queues a copy of one write. Neither the adapter nor its driver may ever send it twice. */
  void send(byte[] key, int keyLength, byte[] value, int valueLength);

  /** Starts to transmit the queued writes. Does not block. */
  void flush();

  /**
   * Returns an upper bound on how many of the newest writes have not reached the socket. A {@code
   * before} marker excludes them. The default excludes every write without a reply, which is always
   * correct but widens the marker's resolution.
   */
  default long getQueuedWriteCount() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns whether {@code conditions.timeout_share} has begun to withhold this connection's
   * replies. It stays true after the close.
   */
  default boolean isStalled() {
    return false;
  }

  /**
   * Starts to close the connection, without waiting for the node. Idempotent. Replies may still
   * arrive until {@link WriteListener#onClosed}.
   */
  void close();
}
