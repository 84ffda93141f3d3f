package org.lossmeter.database.server;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.lossmeter.database.runtime.RefusedCommandException;

/** Limits the memory that the unread replies of bulk readers occupy. Confined to the event loop. */
final class ReplyMemory {
  /** One more reply of the largest size must still fit the heap, and the direct memory. */
  private static final long MAX_BYTES = 128 << 20;

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** Those that have requested a large reply, so that a request does not visit every writer. */
  private final Set<ClientConnection> connections = new HashSet<>();

  private final ServerLoop loop;
  private long lastByteCount;
  private long lastChangeNanos;

  ReplyMemory(ServerLoop loop) {
    this.loop = loop;
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
  }

  /**
   * Returns whether a large reply may be built now, and false while other clients read theirs.
   *
   * @throws RefusedCommandException if they have read nothing for {@link #STALL_TIMEOUT}
   */
  boolean checkCapacity(ClientConnection requester) {
    connections.add(requester);
    long byteCount = connections.stream().mapToLong(ClientConnection::countUnsentBytes).sum();
    if (byteCount != lastByteCount) {
      lastByteCount = byteCount;
      lastChangeNanos = loop.getNanoTime();
    }
    if (byteCount < MAX_BYTES) {
      return true;
    }
    if (loop.getNanoTime() - lastChangeNanos >= STALL_TIMEOUT.toNanos()) {
      throw new RefusedCommandException(
          "BUSY other clients have not read their replies of " + byteCount + " bytes");
    }
    return false;
  }
}
