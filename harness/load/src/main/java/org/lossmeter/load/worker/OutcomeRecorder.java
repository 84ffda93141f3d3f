package org.lossmeter.load.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Object2LongCounterMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.load.LatencySummary;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Passes outcomes to the journal, and keeps the counters and latencies that no count depends on.
 */
final class OutcomeRecorder {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final ClientJournal journal;
  private final Object2LongCounterMap<Outcome> countByOutcome = new Object2LongCounterMap<>(0);
  private final Object2LongCounterMap<String> acknowledgedByNode = new Object2LongCounterMap<>(0);
  private final Histogram writeMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram commitMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Deque<OldestOutcome> uncommitted = new ArrayDeque<>();
  private final Map<String, CompletableFuture<Void>> nextAckByNode = new HashMap<>();
  private long resolvedCount;
  private long stalledCount;
  private long lastTimedEntryIndex = -1;

  private record OldestOutcome(long entryIndex, long micros) {}

  OutcomeRecorder(ClientJournal journal) {
    this.journal = journal;
  }

  /**
   * Returns the origin to record for a connection that has just {@code reported} one. Without a
   * process, its term counts the markers so far, so that the connections from before a step and
   * from after it have different origins.
   */
  AckOrigin completeOrigin(AckOrigin reported) {
    return reported.processIdentity().isEmpty()
        ? new AckOrigin(reported.node(), "", "after-marker-" + journal.countMarkedSteps())
        : reported;
  }

  void recordOutcome(
      int clientIndex, Outcome outcome, AckOrigin origin, long sentMicros, long nowMicros) {
    journal.recordOutcome(
        clientIndex, outcome, outcome == Outcome.UNCOVERED ? ClientJournal.NO_ORIGIN : origin);
    resolvedCount++;
    countByOutcome.incrementAndGet(outcome);
    if (outcome == Outcome.ACKNOWLEDGED) {
      String node = origin.node();
      acknowledgedByNode.incrementAndGet(node);
      writeMicros.recordValue(Math.max(0, nowMicros - sentMicros));
      CompletableFuture<Void> nextAck = nextAckByNode.isEmpty() ? null : nextAckByNode.remove(node);
      if (nextAck != null) {
        nextAck.complete(null);
      }
    }
    if (lastTimedEntryIndex != journal.getEntryCount()) {
      lastTimedEntryIndex = journal.getEntryCount();
      uncommitted.add(new OldestOutcome(lastTimedEntryIndex, nowMicros));
    }
  }

  CompletableFuture<Void> awaitAck(String node) {
    return nextAckByNode.computeIfAbsent(node, key -> new CompletableFuture<>());
  }

  /** Counts a write that {@code conditions} left unanswered. */
  void countStalledWrite() {
    stalledCount++;
  }

  long getStalledCount() {
    return stalledCount;
  }

  void handleCommit(long entryCount, long nowMicros) {
    journal.handleCommit(entryCount);
    while (!uncommitted.isEmpty() && uncommitted.element().entryIndex() < entryCount) {
      commitMicros.recordValue(Math.max(0, nowMicros - uncommitted.remove().micros()));
    }
  }

  long getResolvedCount() {
    return resolvedCount;
  }

  long getCount(Outcome outcome) {
    return countByOutcome.get(outcome);
  }

  Map<String, Long> getAcknowledgedByNode() {
    Map<String, Long> counts = new HashMap<>();
    acknowledgedByNode.forEach(counts::put);
    return counts;
  }

  void resetWriteLatency() {
    writeMicros.reset();
  }

  @Nullable LatencySummary summarizeWriteLatency() {
    return LatencySummary.of(writeMicros);
  }

  @Nullable LatencySummary summarizeCommitLatency() {
    return LatencySummary.of(commitMicros);
  }
}
