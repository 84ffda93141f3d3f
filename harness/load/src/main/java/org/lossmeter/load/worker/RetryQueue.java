package org.lossmeter.load.worker;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Keeps the writes of one connection for {@code load.retries}, across its reconnects, and records
 * one outcome for each, in send order. Confined to the worker's event loop.
 */
final class RetryQueue {
  /** A write's outcome is the last of these that any of its attempts had. */
  private static final List<Outcome> PRECEDENCE =
      List.of(Outcome.REJECTED, Outcome.UNANSWERED, Outcome.UNCOVERED, Outcome.ACKNOWLEDGED);

  /** The heap of a {@link Write}, its array headers and its queue slots. */
  private static final int WRITE_OVERHEAD_BYTES = 112;

  /** Sends a write again. */
  interface Sender {
    void resendWrite(int clientIndex, byte[] key, byte[] value);
  }

  private static final class Write {
    final int clientIndex;
    final byte[] key;
    final byte[] value;
    final long firstSentMicros;
    Outcome outcome = Outcome.REJECTED;
    AckOrigin origin = ClientJournal.NO_ORIGIN;
    int failureCount;
    boolean stalled;
    boolean inFlight = true;

    Write(int clientIndex, byte[] key, byte[] value, long firstSentMicros) {
      this.clientIndex = clientIndex;
      this.key = key;
      this.value = value;
      this.firstSentMicros = firstSentMicros;
    }

    int estimateHeapBytes() {
      return WRITE_OVERHEAD_BYTES + key.length + value.length;
    }
  }

  private final OutcomeRecorder recorder;
  private final QueueBudget.Account memory;
  private final long timeoutMicros;
  private final Deque<Write> unrecordedWrites = new ArrayDeque<>();
  private final Deque<Write> inFlightWrites = new ArrayDeque<>();
  private int maxRetryCount;
  private long lastFailureMicros;

  RetryQueue(int maxRetryCount, Duration timeout, OutcomeRecorder recorder, QueueBudget budget) {
    this.maxRetryCount = maxRetryCount;
    this.timeoutMicros = TimeUnit.MICROSECONDS.convert(timeout);
    this.recorder = recorder;
    this.memory = budget.openAccount();
  }

  /** Returns whether the connection must accept no new write. */
  boolean isFull() {
    return memory.isExhausted();
  }

  /** Takes ownership of the arrays of a write's first attempt. */
  void addWrite(int clientIndex, byte[] key, byte[] value, long nowMicros) {
    Write write = new Write(clientIndex, key, value, nowMicros);
    memory.addBytes(write.estimateHeapBytes());
    unrecordedWrites.add(write);
    inFlightWrites.add(write);
  }

  /** Ends the oldest attempt in flight. */
  void finishAttempt(Outcome outcome, AckOrigin origin, boolean stalled, long nowMicros) {
    Write write = inFlightWrites.remove();
    write.inFlight = false;
    write.stalled = stalled;
    if (PRECEDENCE.indexOf(outcome) >= PRECEDENCE.indexOf(write.outcome)) {
      write.outcome = outcome;
      write.origin = origin;
    }
    if (outcome != Outcome.ACKNOWLEDGED) {
      write.failureCount++;
      lastFailureMicros = nowMicros;
    }
    recordOutcomes(nowMicros);
  }

  /** Sends the failed writes on a new connection. The previous one must have closed. */
  void resendWrites(Sender sender) {
    for (Write write : unrecordedWrites) {
      if (!isFinished(write)) {
        write.inFlight = true;
        inFlightWrites.add(write);
        sender.resendWrite(write.clientIndex, write.key, write.value);
      }
    }
  }

  /** A retry that gets no connection within {@code load.timeout} has failed. */
  void expireRetries(long nowMicros) {
    if (inFlightWrites.isEmpty() && nowMicros - lastFailureMicros > timeoutMicros) {
      lastFailureMicros = nowMicros;
      unrecordedWrites.forEach(write -> write.failureCount++);
      recordOutcomes(nowMicros);
    }
  }

  /** Makes each write's current attempt its last. */
  void stopRetrying(long nowMicros) {
    maxRetryCount = 0;
    recordOutcomes(nowMicros);
  }

  /** Adds the writes without a recorded outcome to their clients' counts. */
  void countWrites(int[] countsByClientIndex) {
    unrecordedWrites.forEach(write -> countsByClientIndex[write.clientIndex]++);
  }

  private boolean isFinished(Write write) {
    return !write.inFlight
        && (write.outcome == Outcome.ACKNOWLEDGED || write.failureCount > maxRetryCount);
  }

  private void recordOutcomes(long nowMicros) {
    while (!unrecordedWrites.isEmpty() && isFinished(unrecordedWrites.element())) {
      Write write = unrecordedWrites.remove();
      memory.removeBytes(write.estimateHeapBytes());
      if (write.outcome == Outcome.UNANSWERED && write.stalled) {
        recorder.countStalledWrite();
      }
      recorder.recordOutcome(
          write.clientIndex, write.outcome, write.origin, write.firstSentMicros, nowMicros);
    }
  }
}
