package org.lossmeter.adapter;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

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

  /** Returns whether a limit of lossmeter's own, not the database, makes it unwritable. */
  default boolean isThrottled() {
    return false;
  }

  /**
   * Returns whether the node admitted this connection, but has no room for a simultaneous reconnect
   * of the other clients. See {@link ConnectionThrottleException}.
   */
  default boolean requiresSequentialReconnect() {
    return false;
  }

  /**
   * Returns whether {@code conditions.timeout_share} has begun to withhold this connection's
   * replies. It stays true after the close.
   */
  default boolean isStalled() {
    return false;
  }

  /**
   * Returns the node that answers on this connection, if it is not necessarily the dialed one, as
   * behind a proxy. The outcomes are credited to it.
   */
  default Optional<String> findAnsweringNode() {
    return Optional.empty();
  }

  /**
   * Returns the {@link NodeStatus#processIdentity} of the server that accepted this connection, or
   * an empty text if it is unknown.
   */
  default String getProcessIdentity() {
    return "";
  }

  /**
   * Returns the server's term when it accepted this connection: its {@link NodeStatus#originTerm}
   * if it has one, and otherwise {@link NodeStatus#term} in decimal digits. Empty if it is unknown.
   */
  default String getOriginTerm() {
    return "";
  }

  /**
   * Reads the {@link #getOriginTerm} that a new connection to the same process would have now. The
   * connection must have sent no write, and have no other query running. The result completes on
   * the event loop. After a failure, which is the default, the caller opens a new connection.
   */
  default CompletableFuture<String> queryOriginTerm() {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("queryOriginTerm"));
  }

  /**
   * Asks the node to cancel the running write, as a driver's query timeout does. Does not block.
   * The connection sends nothing more, reports the reply if one comes, and then closes.
   *
   * @return false if no cancel was started, for example because the protocol has none
   */
  default boolean cancel() {
    return false;
  }

  /**
   * Starts to close the connection, without waiting for the node. Idempotent. Every reply that has
   * reached the socket is reported before {@link WriteListener#onClosed}.
   */
  void close();
}
