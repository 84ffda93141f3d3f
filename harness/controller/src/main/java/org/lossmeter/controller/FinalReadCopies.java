package org.lossmeter.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rules.trial.FinalLoss;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.RetentionRules;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * Leaves a final read that lacks an ack, or leaves a round unresolved, with the agents, because
 * this disk, the ledger or its machines can still fail before the recording is committed.
 */
final class FinalReadCopies {

  private final TrialContext context;
  private final RecordingPort port;

  /** The segment with this controller's findings, until an agent has confirmed it. */
  private @Nullable HistorySegment unstoredSegment;

  private record Findings(FinalLoss loss, int unresolvedCount) {
    static Findings of(Recording recording) {
      return new Findings(FinalLoss.of(recording), RetentionRules.countUnresolvedRounds(recording));
    }

    boolean isEmpty() {
      return loss.absentCount() == 0 && unresolvedCount == 0;
    }

    boolean isAtLeast(Findings other) {
      return loss.isAtLeast(other.loss)
          && (loss.lostCount() > 0 || unresolvedCount >= other.unresolvedCount);
    }
  }

  FinalReadCopies(TrialContext context, RecordingPort port) {
    this.context = context;
    this.port = port;
  }

  /**
   * Returns the agents that hold each sealed segment of an earlier controller. Each agent must
   * reply or be lost.
   */
  CompletableFuture<Map<SegmentId, List<AgentPort>>> listEarlierCopies() {
    Map<SegmentId, List<AgentPort>> holdersById = new TreeMap<>();
    if (context.log().getRecoveredMillis() == 0) {
      return CompletableFuture.completedFuture(holdersById);
    }
    List<AgentPort> agents = context.agents().getAll();
    return Futures.collectResults(agents.stream().map(this::listSegments).toList())
        .thenApply(
            listings -> {
              for (int index = 0; index < agents.size(); index++) {
                for (SegmentId id : listings.get(index)) {
                  if (id.kind() == SegmentId.Kind.SEALED) {
                    holdersById
                        .computeIfAbsent(id, unused -> new ArrayList<>())
                        .add(agents.get(index));
                  }
                }
              }
              return holdersById;
            });
  }

  /** The segments of a lost agent cannot be read. */
  private CompletableFuture<List<SegmentId>> listSegments(AgentPort agent) {
    return context
        .timers()
        .callWithRetries(
            "listing the segments of earlier controllers",
            HarnessFailureRules.AGENT_LEASE.multipliedBy(2),
            () ->
                context
                    .timers()
                    .awaitReply(agent.listSegments(), AgentGroup.REPLY_TIMEOUT)
                    .exceptionallyCompose(
                        failure ->
                            context.processMonitor().isLost(agent)
                                ? CompletableFuture.completedFuture(List.of())
                                : CompletableFuture.failedFuture(failure)));
  }

  /** Returns whether the final read found something that no agent has stored. */
  CompletableFuture<Boolean> hasUnstoredFindings() {
    return unstoredSegment == null
        ? CompletableFuture.completedFuture(false)
        : storeFindings(unstoredSegment).thenApply(unused -> unstoredSegment != null);
  }

  /**
   * Completes if {@code recording} may be committed. It would replace the segments, so the result
   * is an {@link AttemptAbortedException} if one of {@code earlierCopies} has found more.
   */
  CompletableFuture<Void> publishAndCompare(
      Recording recording, Map<SegmentId, List<AgentPort>> earlierCopies) {
    int roundCount = Objects.requireNonNull(recording.trial().observations()).rounds().size();
    SegmentId id =
        new SegmentId(roundCount, SegmentId.Kind.SEALED, context.log().getGeneration(), 0);
    return port.runComputation(() -> Findings.of(recording))
        .thenCompose(
            findings ->
                CompletableFuture.allOf(
                    findings.isEmpty()
                        ? Futures.createCompleted()
                        : storeFindings(new HistorySegment(id, recording)),
                    Futures.runInOrder(
                        List.copyOf(earlierCopies.entrySet()),
                        copy ->
                            fetchSegment(copy.getKey(), copy.getValue())
                                .thenCompose(
                                    earlier -> compareFindings(recording, findings, earlier)))));
  }

  private CompletableFuture<?> storeFindings(HistorySegment segment) {
    unstoredSegment = segment;
    return context
        .agents()
        .callAll(agent -> agent.storeSegment(segment).thenRun(() -> unstoredSegment = null));
  }

  /** Fails if none of {@code holders} delivers the segment, because it has a finding. */
  private CompletableFuture<HistorySegment> fetchSegment(SegmentId id, List<AgentPort> holders) {
    CompletableFuture<HistorySegment> segment = holders.get(0).fetchSegment(id);
    return holders.size() == 1
        ? segment
        : segment.exceptionallyCompose(
            failure -> fetchSegment(id, holders.subList(1, holders.size())));
  }

  private CompletableFuture<Void> compareFindings(
      Recording recording, Findings findings, HistorySegment earlier) {
    return port.runComputation(() -> findings.isAtLeast(Findings.of(earlier.recording())))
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
