package org.lossmeter.database.server;

import java.time.Duration;
import java.util.Collection;
import org.lossmeter.database.runtime.RefusedCommandException;

/**
 * Limits the memory that the unread replies of all connections occupy. Confined to the event loop.
 */
final class ReplyMemory {
  /** One more reply of the largest size must still fit the heap, and the direct memory. */
  private static final long MAX_BYTES = 128 << 20;

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private final Collection<ClientConnection> connections;
  private final ServerLoop loop;
  private long lastByteCount;
  private long lastChangeNanos;

  /** {@code connections} is a live view. */
  ReplyMemory(Collection<ClientConnection> connections, ServerLoop loop) {
    this.connections = connections;
    this.loop = loop;
  }

  /**
   * Returns whether a large reply may be built now, and false while other clients read theirs.
   *
   * @throws RefusedCommandException if they have read nothing for {@link #STALL_TIMEOUT}
   */
  boolean checkCapacity() {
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
