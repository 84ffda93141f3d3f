package org.lossmeter.load.application;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.RangeSet;

/**
 * One application client's writes whose outcomes are not in the journal yet. Answers come in any
 * order, and the journal takes them in that of the sequence numbers. Not thread-safe.
 */
final class PendingWrites {
  private final TreeMap<Long, Write> writesBySequence = new TreeMap<>();

  /** The writes that were removed as unanswered or rejected. */
  private final RangeSet unacknowledged = new RangeSet();

  private long heldAboveSequence;

  /** A write, and its answer so far. */
  static final class Write {
    final long sentMicros;
    @Nullable Outcome outcome;
    String node = Outcomes.UNKNOWN_NODE;

    private Write(long sentMicros) {
      this.sentMicros = sentMicros;
    }
  }

  void addWrite(long sequence, long nowMicros) {
    writesBySequence.put(sequence, new Write(nowMicros));
  }

  @Nullable Write findWrite(long sequence) {
    return writesBySequence.get(sequence);
  }

  /**
   * Removes the oldest write if its outcome is final, or if it was sent before {@code
   * oldestAllowedMicros}. Any answer but an ack is held until then, because a later ack of the same
   * write would make it wrong.
   */
  @Nullable Write pollResolved(long oldestAllowedMicros) {
    Map.Entry<Long, Write> oldest = writesBySequence.firstEntry();
    if (oldest == null) {
      return null;
    }
    Write write = oldest.getValue();
    boolean answered =
        write.outcome == Outcome.ACKNOWLEDGED
            || (write.outcome != null && oldest.getKey() <= heldAboveSequence);
    if (!answered && write.sentMicros >= oldestAllowedMicros) {
      return null;
    }
    if (write.outcome == Outcome.UNANSWERED || write.outcome == Outcome.REJECTED) {
      unacknowledged.add(oldest.getKey());
    }
    return writesBySequence.remove(oldest.getKey());
  }

  /** Returns whether the journal took {@code sequence} as unanswered or rejected. */
  boolean isRecordedWithoutAck(long sequence) {
    return unacknowledged.contains(sequence);
  }

  /** Stops holding the answers to the present writes. */
  void releaseAnswers() {
    if (!writesBySequence.isEmpty()) {
      heldAboveSequence = writesBySequence.lastKey();
    }
  }

  /** Counts the writes from the oldest one without an answer on. */
  int countFromOldestOpen() {
    return (int)
        writesBySequence.values().stream().dropWhile(write -> write.outcome != null).count();
  }

  boolean isEmpty() {
    return writesBySequence.isEmpty();
  }
}
