package org.lossmeter.database.replication;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes that await their ack, in log order. A linked list holds them, so that the memory of a
 * backlog is released with it. Not thread-safe.
 */
final class PendingWrites {
  /** The list length of a write that takes it from its last record. */
  static final long LENGTH_FROM_STATE = 0;

  private static final int MAX_WRITE_COUNT = (1 << 21) - 1;

  /** Writes of one session, of which each after the first is complete one record later. */
  private static final class Run {
    final WriteSession session;
    final long listLength;
    long recordCount;
    int writeCount;
    @Nullable Run next;

    Run(WriteSession session, long recordCount, long listLength) {
      this.session = session;
      this.recordCount = recordCount;
      this.listLength = listLength;
    }
  }

  private @Nullable Run first;
  private @Nullable Run last;
  private int writeCount;

  boolean isFull() {
    return writeCount >= MAX_WRITE_COUNT;
  }

  /** Adds a write that is complete once the log's first {@code recordCount} records are applied. */
  @SuppressWarnings("ReferenceEquality")
  void addWrite(WriteSession session, long recordCount, long listLength) {
    Run run = last;
    if (run == null
        || run.session != session
        || run.listLength != listLength
        || run.recordCount + run.writeCount != recordCount) {
      run = new Run(session, recordCount, listLength);
      if (last == null) {
        first = run;
      } else {
        last.next = run;
      }
      last = run;
    }
    run.writeCount++;
    writeCount++;
  }

  /** Acknowledges the writes that are complete, given the list length after the last record. */
  void acknowledgeWrites(long appliedRecordCount, long appliedListLength) {
    for (Run run = first; run != null && run.recordCount <= appliedRecordCount; run = first) {
      run.recordCount++;
      writeCount--;
      if (--run.writeCount == 0) {
        first = run.next;
        // A run in the old generation would otherwise keep all later ones reachable.
        run.next = null;
        if (first == null) {
          last = null;
        }
      }
      run.session.acknowledgeWrite(
          run.listLength == LENGTH_FROM_STATE ? appliedListLength : run.listLength);
    }
  }

  void abortWrites() {
    Set<WriteSession> sessions = new LinkedHashSet<>();
    for (Run run = first; run != null; run = run.next) {
      sessions.add(run.session);
    }
    first = null;
    last = null;
    writeCount = 0;
    sessions.forEach(WriteSession::abortWrites);
  }
}
