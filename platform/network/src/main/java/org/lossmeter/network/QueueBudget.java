package org.lossmeter.network;

import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that many queues share. A limit per queue does not bound a process, because the number
 * of queues follows the number of connections. Thread-safe.
 */
public final class QueueBudget {
  /** The other two thirds are for allocator overhead, copies, and the rest of the process. */
  public static final QueueBudget PROCESS =
      new QueueBudget(
          Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory()) / 3);

  /** Every queue may hold this much, so that the stalled ones cannot block a healthy one. */
  public static final int MIN_QUEUE_BYTES = 32 << 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public QueueBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public Account openAccount() {
    return new Account();
  }

  /** The memory of one queue, which must remove all its bytes when it ends. Not thread-safe. */
  public final class Account {
    private long heldBytes;

    private Account() {}

    public long getHeldBytes() {
      return heldBytes;
    }

    public void addBytes(long byteCount) {
      heldBytes += byteCount;
      usedBytes.addAndGet(byteCount);
    }

    public void removeBytes(long byteCount) {
      addBytes(-byteCount);
    }

    /** Returns whether the queue must apply backpressure. Never true for an empty queue. */
    public boolean isExhausted() {
      return heldBytes > MIN_QUEUE_BYTES && usedBytes.get() > limitBytes;
    }
  }
}
