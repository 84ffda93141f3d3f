package org.lossmeter.load.worker;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.settings.LoadSettings;

/**
 * One connection to a primary and the writes in flight on it. Each write gets exactly one outcome:
 * its reply or, only after the close, unanswered. Confined to the worker's event loop.
 */
final class ClientConnection implements WriteListener {
  private static final int CLIENT_INDEX_BITS = 20;

  /** Writability reflects only flushed bytes, so a burst of large writes is flushed early. */
  private static final int MAX_UNFLUSHED_BYTES = 64 * 1024;

  private static final long CANCEL_TIMEOUT_MICROS =
      TimeUnit.MICROSECONDS.convert(LoadSettings.CANCEL_TIMEOUT);

  private final OutcomeRecorder recorder;
  private final AckObserver acks;
  private final LongSupplier clockMicros;

  /** Per write, oldest first: {@code sentMicros << CLIENT_INDEX_BITS | clientIndex}. */
  private final LongArrayQueue inFlight = new LongArrayQueue();

  private @Nullable SaturationWindow window;
  private @Nullable WriteConnection connection;
  private @Nullable RetryQueue retries;
  private int newestClientIndex;
  private AckOrigin origin;

  /** The {@link AckObserver#getLongGapCount} before the latest request for this origin's term. */
  private long checkedGapCount;

  private boolean cancelling;
  private long cancelDeadlineMicros;
  private boolean draining;
  private boolean closed;

  private boolean unflushed;
  private int unflushedBytes;

  ClientConnection(
      String node, OutcomeRecorder recorder, AckObserver acks, LongSupplier clockMicros) {
    this.origin = new AckOrigin(node, "", "");
    this.recorder = recorder;
    this.acks = acks;
    this.checkedGapCount = acks.getLongGapCount();
    this.clockMicros = clockMicros;
  }

  /**
   * Takes the result of connecting: null if that failed. The writes in {@code retryQueue} go first.
   */
  void handleConnect(@Nullable WriteConnection newConnection, @Nullable RetryQueue retryQueue) {
    connection = newConnection;
    if (newConnection == null) {
      closed = true;
    } else {
      onOriginChange(
          new AckOrigin(
              newConnection.findAnsweringNode().orElse(origin.node()),
              newConnection.getProcessIdentity(),
              newConnection.getOriginTerm()));
      retries = retryQueue;
      if (retryQueue != null) {
        retryQueue.resendWrites(
            (clientIndex, key, value) -> {
              addWrite(clientIndex, clockMicros.getAsLong());
              queueWrite(key, key.length, value, value.length);
            });
        flushWrites();
      }
    }
  }

  /** Returns whether the connection is established and is not being closed. */
  boolean isOpen() {
    return connection != null && !draining && !closed;
  }

  /** Returns whether the connection can take a write now. */
  boolean isWritable() {
    return connection != null
        && isOpen()
        && connection.isWritable()
        && (retries == null || !retries.isFull());
  }

  /** Returns whether the connection can take a write beyond the schedule now. */
  boolean hasSpareCapacity() {
    if (window == null) {
      window = new SaturationWindow();
    }
    return window.hasRoom(inFlight.size()) && isWritable() && !isThrottled() && !isStalled();
  }

  boolean isThrottled() {
    return connection != null && connection.isThrottled();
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
    newestClientIndex = clientIndex;
    boolean first = !unflushed;
    unflushed = true;
    return first;
  }

  void sendWrite(byte[] key, int keyLength, byte[] value, int valueLength) {
    if (retries != null) {
      retries.addWrite(
          newestClientIndex,
          Arrays.copyOf(key, keyLength),
          Arrays.copyOf(value, valueLength),
          clockMicros.getAsLong());
    }
    queueWrite(key, keyLength, value, valueLength);
  }

  private void queueWrite(byte[] key, int keyLength, byte[] value, int valueLength) {
    Objects.requireNonNull(connection).send(key, keyLength, value, valueLength);
    unflushedBytes += keyLength + valueLength;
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

  /** Returns whether one of the first {@code gapCount} long gaps may hide a re-election. */
  boolean needsTermCheck(long gapCount) {
    return checkedGapCount < gapCount
        && isOpen()
        && !origin.processIdentity().isEmpty()
        && !origin.term().isEmpty();
  }

  /** Drains the connection if its process was in another term after {@code gapCount} long gaps. */
  void checkTerm(AckOrigin current, long gapCount) {
    if (needsTermCheck(gapCount) && origin.node().equals(current.node())) {
      checkedGapCount = gapCount;
      draining |=
          origin.processIdentity().equals(current.processIdentity())
              && !origin.term().equals(current.term());
    }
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
  public void onNodeChange(String newNode) {
    onOriginChange(new AckOrigin(newNode, "", ""));
  }

  @Override
  public void onOriginChange(AckOrigin newOrigin) {
    origin = recorder.completeOrigin(newOrigin);
  }

  @Override
  public void onCommit() {
    acks.recordCommit();
  }

  @Override
  public void onDuplicateKey() {
    acks.recordDuplicateKey();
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
    if (outcome == Outcome.ACKNOWLEDGED) {
      acks.recordAck(origin.node(), write >> CLIENT_INDEX_BITS, nowMicros, cancelling);
      if (window != null) {
        window.recordAck(nowMicros - (write >> CLIENT_INDEX_BITS), inFlight.size() + 1);
      }
    }
    if (retries != null) {
      retries.finishAttempt(outcome, origin, isStalled(), nowMicros);
      return;
    }
    if (outcome == Outcome.UNANSWERED && isStalled()) {
      recorder.countStalledWrite();
    }
    recorder.recordOutcome(
        extractClientIndex(write), outcome, origin, write >> CLIENT_INDEX_BITS, nowMicros);
  }
}
