package org.lossmeter.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rules.trial.FinalLoss;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * Leaves a final read that lacks an ack with the agents, because this disk, the ledger or its
 * machines can still fail before the recording is committed.
 */
record FinalReadCopies(TrialContext context, RecordingPort port) {
  /** Returns the agents that hold each sealed segment of an earlier controller. */
  CompletableFuture<Map<SegmentId, List<AgentPort>>> listEarlierCopies() {
    Map<SegmentId, List<AgentPort>> holdersById = new TreeMap<>();
    if (context.log().getRecoveredMillis() == 0) {
      return CompletableFuture.completedFuture(holdersById);
    }
    return context
        .agents()
        .callAll(AgentPort::listSegments)
        .thenApply(
            replies -> {
              replies.forEach(
                  (agent, reply) ->
                      Futures.streamSuccessful(List.of(reply))
                          .flatMap(List::stream)
                          .filter(id -> id.kind() == SegmentId.Kind.SEALED)
                          .forEach(
                              id ->
                                  holdersById
                                      .computeIfAbsent(id, unused -> new ArrayList<>())
                                      .add(agent)));
              return holdersById;
            });
  }

  /**
   * Completes if {@code recording} may be committed. It would replace the segments, so the result
   * is an {@link AttemptAbortedException} if one of {@code earlierCopies} has more loss.
   */
  CompletableFuture<Void> publishAndCompare(
      Recording recording, Map<SegmentId, List<AgentPort>> earlierCopies) {
    int roundCount = Objects.requireNonNull(recording.trial().observations()).rounds().size();
    SegmentId id =
        new SegmentId(roundCount, SegmentId.Kind.SEALED, context.log().getGeneration(), 0);
    return port.runComputation(() -> FinalLoss.of(recording))
        .thenCompose(
            loss ->
                CompletableFuture.allOf(
                    loss.absentCount() == 0
                        ? Futures.createCompleted()
                        : copySegment(new HistorySegment(id, recording)),
                    Futures.runInOrder(
                        List.copyOf(earlierCopies.entrySet()),
                        copy ->
                            fetchSegment(copy.getKey(), copy.getValue())
                                .thenCompose(earlier -> compareLoss(recording, loss, earlier)))));
  }

  /** Fails if none of {@code holders} delivers the segment, because it has a loss. */
  private CompletableFuture<HistorySegment> fetchSegment(SegmentId id, List<AgentPort> holders) {
    CompletableFuture<HistorySegment> segment = holders.get(0).fetchSegment(id);
    return holders.size() == 1
        ? segment
        : segment.exceptionallyCompose(
            failure -> fetchSegment(id, holders.subList(1, holders.size())));
  }

  private CompletableFuture<Void> compareLoss(
      Recording recording, FinalLoss loss, HistorySegment earlier) {
    return port.runComputation(() -> loss.isAtLeast(FinalLoss.of(earlier.recording())))
        .thenCompose(
            confirmed ->
                confirmed
                    ? Futures.createCompleted()
                    : copySegment(earlier)
                        .thenRun(
                            () -> {
                              throw new AttemptAbortedException(
                                  VerdictRules.findInvalidity(recording.trial())
                                      .orElse(FinalLoss.SMALLER_LOSS));
                            }));
  }

  private CompletableFuture<?> copySegment(HistorySegment segment) {
    return context.agents().callAll(agent -> agent.storeSegment(segment));
  }
}
