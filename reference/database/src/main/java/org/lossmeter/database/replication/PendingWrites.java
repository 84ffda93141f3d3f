package org.lossmeter.database.replication;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import org.agrona.collections.LongArrayQueue;

/** The writes that await their ack, in log order. Allocates nothing per write. Not thread-safe. */
final class PendingWrites {
  /** The list length of a write that takes it from its last record. */
  static final long LENGTH_FROM_STATE = 0;

  private static final int CAPACITY = 1 << 21;

  private final ArrayDeque<WriteSession> sessions = new ArrayDeque<>();
  private final LongArrayQueue numbers = new LongArrayQueue();

  boolean isFull() {
    return sessions.size() >= CAPACITY - 1;
  }

  /** Adds a write that is complete once the log's first {@code recordCount} records are applied. */
  void addWrite(WriteSession session, long recordCount, long listLength) {
    sessions.add(session);
    numbers.addLong(recordCount);
    numbers.addLong(listLength);
  }

  /** Acknowledges the writes that are complete, given the list length after the last record. */
  void acknowledgeWrites(long appliedRecordCount, long appliedListLength) {
    while (!sessions.isEmpty() && numbers.peekLong() <= appliedRecordCount) {
      numbers.pollLong();
      long listLength = numbers.pollLong();
      sessions
          .remove()
          .acknowledgeWrite(listLength == LENGTH_FROM_STATE ? appliedListLength : listLength);
    }
  }

  void abortWrites() {
    new LinkedHashSet<>(sessions).forEach(WriteSession::abortWrites);
    sessions.clear();
    numbers.clear();
  }
}
