package org.lossmeter.load.worker;

import java.util.Objects;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.recording.Outcome;

/**
 * One connection to a primary and the writes in flight on it. Each write gets exactly one outcome:
 * its reply or, only after the close, unanswered. Confined to the worker's event loop.
 */
final class ClientConnection implements WriteListener {
  private static final int CLIENT_INDEX_BITS = 20;

  /** Writability reflects only flushed bytes, so a burst of large writes is flushed early. */
  private static final int MAX_UNFLUSHED_BYTES = 64 * 1024;

  /** How long a cancelled write may take to return before its connection is closed. */
  private static final long CANCEL_TIMEOUT_MICROS = 2_000_000;

  private final OutcomeRecorder recorder;
  private final AckObserver acks;
  private final LongSupplier clockMicros;

  /** Per write, oldest first: {@code sentMicros << CLIENT_INDEX_BITS | clientIndex}. */
  private final LongArrayQueue inFlight = new LongArrayQueue();

  private @Nullable WriteConnection connection;
  private String node;
  private boolean cancelling;
  private long cancelDeadlineMicros;
  private boolean draining;
  private boolean closed;
  private boolean unflushed;
  private int unflushedBytes;

  ClientConnection(
      String node, OutcomeRecorder recorder, AckObserver acks, LongSupplier clockMicros) {
    this.node = node;
    this.recorder = recorder;
    this.acks = acks;
    this.clockMicros = clockMicros;
  }

  /** Takes the result of connecting: null if that failed. */
  void handleConnect(@Nullable WriteConnection newConnection) {
    connection = newConnection;
    if (newConnection == null) {
      closed = true;
    } else {
      node = newConnection.findAnsweringNode().orElse(node);
    }
  }

  /** Returns whether the connection is established and is not being closed. */
  boolean isOpen() {
    return connection != null && !draining && !closed;
  }

  /** Returns the connection if it can take a write now. */
  @Nullable WriteConnection findWritable() {
    return connection != null && isOpen() && connection.isWritable() ? connection : null;
  }

  boolean isStalled() {
    return connection != null && connection.isStalled();
  }

  int getInFlightCount() {
    return inFlight.size();
  }

  /**
   * Notes a write that is about to be sent. Returns true for the first one since the last flush.
   */
  boolean addWrite(int clientIndex, long nowMicros) {
    inFlight.addLong((nowMicros << CLIENT_INDEX_BITS) | clientIndex);
    boolean first = !unflushed;
    unflushed = true;
    return first;
  }

  void addUnflushedBytes(int byteCount) {
    unflushedBytes += byteCount;
    if (unflushedBytes >= MAX_UNFLUSHED_BYTES) {
      flushWrites();
    }
  }

  void flushWrites() {
    if (unflushed) {
      unflushed = false;
      unflushedBytes = 0;
      Objects.requireNonNull(connection).flush();
    }
  }

  /** Adds the writes that may not have reached the socket to their clients' counts. */
  void countQueuedWrites(int[] countsByClientIndex) {
    long transmittedCount =
        connection == null ? 0 : inFlight.size() - connection.getQueuedWriteCount();
    for (long write : inFlight) {
      if (transmittedCount > 0) {
        transmittedCount--;
      } else {
        countsByClientIndex[extractClientIndex(write)]++;
      }
    }
  }

  /**
   * Closes the connection if its oldest write has timed out, or if it has drained. With {@code
   * cancelFirst}, a write that timed out is cancelled and gets time to return.
   */
  void closeIfDue(TimeoutClock clock, boolean cancelFirst) {
    if (connection == null || closed) {
      return;
    }
    boolean drained = draining && inFlight.isEmpty();
    if (drained || (cancelling && clock.getRunningMicros() > cancelDeadlineMicros)) {
      connection.close();
    } else if (!cancelling && hasTimedOut(clock)) {
      draining = true;
      cancelling = cancelFirst && connection.cancel();
      cancelDeadlineMicros = clock.getRunningMicros() + CANCEL_TIMEOUT_MICROS;
      if (!cancelling) {
        connection.close();
      }
    }
  }

  private boolean hasTimedOut(TimeoutClock clock) {
    return !inFlight.isEmpty()
        && inFlight.peekLong() >> CLIENT_INDEX_BITS < clock.getOldestAllowedMicros();
  }

  void startDraining() {
    draining = true;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void onReply(Outcome outcome) {
    resolveOldestWrite(outcome, clockMicros.getAsLong());
    // A node that fails a write may no longer be the primary.
    draining |= outcome != Outcome.ACKNOWLEDGED;
  }

  @Override
  public void onClosed() {
    closed = true;
    long nowMicros = clockMicros.getAsLong();
    while (!inFlight.isEmpty()) {
      resolveOldestWrite(Outcome.UNANSWERED, nowMicros);
    }
  }

  private static int extractClientIndex(long write) {
    return (int) (write & ((1 << CLIENT_INDEX_BITS) - 1));
  }

  private void resolveOldestWrite(Outcome outcome, long nowMicros) {
    long write = inFlight.removeLong();
    if (outcome == Outcome.UNANSWERED && isStalled()) {
      recorder.countStalledWrite();
    } else if (outcome == Outcome.ACKNOWLEDGED) {
      acks.recordAck(node, write >> CLIENT_INDEX_BITS, nowMicros, cancelling);
    }
    recorder.recordOutcome(
        extractClientIndex(write), outcome, node, write >> CLIENT_INDEX_BITS, nowMicros);
  }
}
