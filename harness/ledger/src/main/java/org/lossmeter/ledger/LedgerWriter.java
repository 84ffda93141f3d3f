package org.lossmeter.ledger;

import io.netty.channel.EventLoop;
import org.lossmeter.ledger.client.StreamWriter;
import org.lossmeter.ledger.network.SocketNetwork;
import org.lossmeter.network.Dialer;
import org.lossmeter.settings.AttemptPlan;

/**
 * Appends entries to one ledger stream. An entry is committed once a majority of nodes has fsynced
 * it and all entries before it; every committed entry is in the seal. Reconnects and retransmits by
 * itself.
 *
 * <p>A stream name must have only one writer during an attempt. {@link #open} may be called on any
 * thread; all other calls and all callbacks are confined to the event loop.
 */
public final class LedgerWriter implements AutoCloseable {
  /** Receives the stream's progress, never from within {@link #append}. */
  public interface Listener {
    /** The first {@code committedEntryCount} entries are committed. The count only increases. */
    void onCommit(long committedEntryCount);

    /** The seal has begun. No commit follows; uncommitted entries may or may not be sealed. */
    void onFenced();
  }

  private final SocketNetwork network;
  private final StreamWriter writer;

  private LedgerWriter(SocketNetwork network, StreamWriter writer) {
    this.network = network;
    this.writer = writer;
  }

  /** Returns at once. Entries may be appended before any node is connected. */
  public static LedgerWriter open(
      AttemptPlan plan, Dialer dialer, EventLoop loop, String stream, Listener listener) {
    SocketNetwork network = new SocketNetwork(plan, dialer, loop);
    StreamWriter writer = new StreamWriter(network.getMembership(), stream, network, listener);
    network.start(writer);
    return new LedgerWriter(network, writer);
  }

  /**
   * Sends {@code entry} and returns its index, from 0. The array is retained and must not change.
   * Also works while {@link #isWritable} is false, so that outcomes are never dropped.
   *
   * @throws IllegalArgumentException if the entry exceeds 1 MiB or the backlog would exceed 32 MiB
   */
  public long append(byte[] entry) {
    return writer.append(entry);
  }

  /** Returns false once the stream is fenced, and while 2 MiB or more are uncommitted. */
  public boolean isWritable() {
    return writer.isWritable();
  }

  /** Returns the total size of the uncommitted entries. */
  public long getBacklogBytes() {
    return writer.getBacklogBytes();
  }

  /** Closes the connections without waiting for commits. No callback follows. */
  @Override
  public void close() {
    network.close();
  }
}
