package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.DecisionProposal;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.RetentionRules;

/**
 * Copies the rounds' history to the agents, in case the attempt ends without a recording. Each
 * future completes once every reachable agent has the segment, and the required ones have those of
 * all earlier rounds.
 */
final class SegmentPublisher {
  /** After this time a read is published without the evidence of a silent machine. */
  private static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(1);

  private final TrialContext context;
  private final SegmentBuilder builder;
  private final IntSupplier finishedRoundCount;
  private final IntFunction<SegmentBuilder.Input> rounds;

  /** The agents that are being sent the segments of earlier rounds. */
  private final Set<AgentPort> laggingAgents = new HashSet<>();

  private int segmentCount;

  /** The last closed round that every responsive agent has confirmed to this controller. */
  private int confirmedRound;

  /** The proposal of the last round's read, if it has every event that its closed segment needs. */
  private @Nullable HistorySegment completeProposal;

  /** {@code rounds} describes a finished round, or the one after them, by its number. */
  SegmentPublisher(
      TrialContext context,
      SegmentBuilder builder,
      IntSupplier finishedRoundCount,
      IntFunction<SegmentBuilder.Input> rounds) {
    this.context = context;
    this.builder = builder;
    this.finishedRoundCount = finishedRoundCount;
    this.rounds = rounds;
  }

  /**
   * Precedes the ledger's decision of the read that ends the round of {@code input}. The controller
   * may end right after that decision, and have no successor.
   */
  CompletableFuture<?> proposeRound(Supplier<SegmentBuilder.Input> input) {
    return awaitEvidence(context.events().fetchRequiredEvents())
        .thenCompose(
            complete ->
                buildProposal(input.get())
                    .thenCompose(
                        segment -> {
                          completeProposal = complete ? segment : null;
                          return copySegment(segment);
                        }));
  }

  /**
   * Stores {@code decision} with the unfinished round of {@code input}, which shows its finding.
   */
  CompletableFuture<?> proposeDecision(DecisionProposal decision, SegmentBuilder.Input input) {
    return buildProposal(input).thenCompose(segment -> copySegment(addDecision(segment, decision)));
  }

  /** Like {@link #proposeDecision}, with the evidence of {@link #publishIntermediateReads}. */
  CompletableFuture<?> proposeIntermediateRead(
      DecisionProposal decision,
      CompletableFuture<?> stepEffects,
      Supplier<SegmentBuilder.Input> input) {
    return awaitEvidence(CompletableFuture.allOf(context.events().fetchWorkerEvents(), stepEffects))
        .thenCompose(
            complete ->
                buildProposal(input.get())
                    .thenCombine(
                        context.monitor().saveObservations(), (segment, unused) -> segment))
        .thenCompose(segment -> copySegment(addDecision(segment, decision)));
  }

  private static HistorySegment addDecision(HistorySegment segment, DecisionProposal decision) {
    Recording recording = segment.recording();
    return new HistorySegment(
        segment.id(),
        recording.withEvents(
            Stream.concat(recording.events().stream(), Stream.of(decision.toEvent())).toList()));
  }

  private CompletableFuture<HistorySegment> buildProposal(SegmentBuilder.Input input) {
    return builder.buildSegment(
        createId(finishedRoundCount.getAsInt() + 1, SegmentId.Kind.PROPOSED), input);
  }

  private CompletableFuture<HistorySegment> buildClosedSegment(int number) {
    HistorySegment proposal = completeProposal;
    completeProposal = null;
    if (proposal != null && proposal.recording().reads().containsKey(getReadName(number))) {
      return CompletableFuture.completedFuture(
          new HistorySegment(createId(number, SegmentId.Kind.CLOSED), proposal.recording()));
    }
    return awaitEvidence(context.events().fetchRequiredEvents())
        .thenCompose(complete -> buildSegment(number, SegmentId.Kind.CLOSED));
  }

  /** The ledger may have decided the read of an earlier controller instead of the proposed one. */
  private String getReadName(int number) {
    return rounds.apply(number).report().getLastRead().getName();
  }

  /** Publishes the last finished round. The ledger has decided its read and its roles. */
  CompletableFuture<?> publishClosedRound() {
    int number = finishedRoundCount.getAsInt();
    return buildClosedSegment(number)
        .thenCompose(this::copySegment)
        .thenAccept(
            replies -> {
              if (Futures.streamSuccessful(replies.values()).count() == replies.size()) {
                confirmedRound = Math.max(confirmedRound, number);
              }
            });
  }

  /**
   * Leaves every finished round with the responsive agents before an abort, and the unfinished one
   * if {@code includeOpenRound}. Returns whether the history has a finding although no agent stored
   * its end.
   */
  CompletableFuture<Boolean> publishRemainder(boolean includeOpenRound) {
    int number = finishedRoundCount.getAsInt();
    if (confirmedRound == number && !includeOpenRound) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> skipped = CompletableFuture.completedFuture(true);
    return awaitEvidence(context.events().fetchRequiredEvents())
        .thenCompose(
            complete ->
                (confirmedRound == number
                        ? skipped
                        : buildSegment(number, SegmentId.Kind.CLOSED)
                            .thenCompose(this::deliverSegment))
                    .thenCombine(
                        includeOpenRound
                            ? buildOpenSegment().thenCompose(this::deliverSegment)
                            : skipped,
                        Boolean::logicalAnd))
        .thenCompose(stored -> stored ? CompletableFuture.completedFuture(false) : hasFinding());
  }

  /**
   * Unlike {@link #copySegment}, it waits for the machines of ledger nodes, and for no lost one.
   * Returns whether any agent has the segment and all earlier rounds.
   */
  private CompletableFuture<Boolean> deliverSegment(HistorySegment segment) {
    return context
        .timers()
        .collectConfirmations(
            context.processMonitor().listResponsiveAgents(),
            HarnessFailureRules.AGENT_LEASE,
            agent ->
                agent
                    .storeSegment(segment)
                    .thenCompose(
                        closedCount ->
                            copyClosedRounds(agent, closedCount + 1, segment.id().round())))
        .thenApply(holders -> !holders.isEmpty());
  }

  private CompletableFuture<Boolean> hasFinding() {
    List<HistorySegment> history = new ArrayList<>();
    return Futures.runInOrder(
            IntStream.rangeClosed(1, finishedRoundCount.getAsInt()).boxed().toList(),
            number -> buildSegment(number, SegmentId.Kind.CLOSED).thenAccept(history::add))
        .thenCompose(unused -> buildOpenSegment().thenAccept(history::add))
        .thenCompose(
            unused ->
                builder
                    .evidence()
                    .recording()
                    .runComputation(() -> RetentionRules.hasFinding(history)));
  }

  /** Publishes the unfinished round as it is, and waits for no decision of the ledger. */
  CompletableFuture<?> publishOpenRound() {
    return buildOpenSegment().thenCompose(this::copySegment);
  }

  /**
   * Publishes the unfinished round with what decides whether its intermediate reads count.
   *
   * @param stepEffects completes when the round's steps have their agents' effects
   */
  CompletableFuture<?> publishIntermediateReads(CompletableFuture<?> stepEffects) {
    CompletableFuture<Void> evidence =
        CompletableFuture.allOf(context.events().fetchWorkerEvents(), stepEffects);
    return awaitEvidence(evidence)
        .thenCompose(
            complete ->
                complete
                    ? publishWithSavedRoles()
                    : CompletableFuture.allOf(
                        publishWithSavedRoles(),
                        evidence.thenCompose(unused -> publishWithSavedRoles())));
  }

  /** No replacement controller then has fewer roles for a published read. */
  private CompletableFuture<Void> publishWithSavedRoles() {
    return buildOpenSegment()
        .thenCombine(context.monitor().saveObservations(), (segment, unused) -> segment)
        .thenCompose(segment -> CompletableFuture.allOf(copySegment(segment)));
  }

  /** Returns whether {@code evidence} completed in time. */
  private CompletableFuture<Boolean> awaitEvidence(CompletableFuture<?> evidence) {
    return context
        .timers()
        .awaitReply(evidence, EVIDENCE_TIMEOUT)
        .handle((unused, timeout) -> timeout == null);
  }

  private CompletableFuture<HistorySegment> buildOpenSegment() {
    return buildSegment(finishedRoundCount.getAsInt() + 1, SegmentId.Kind.OPEN);
  }

  private CompletableFuture<HistorySegment> buildSegment(int number, SegmentId.Kind kind) {
    return builder.buildSegment(createId(number, kind), rounds.apply(number));
  }

  private SegmentId createId(int number, SegmentId.Kind kind) {
    return new SegmentId(number, kind, context.log().getGeneration(), ++segmentCount);
  }

  private CompletableFuture<Map<AgentPort, CompletableFuture<Boolean>>> copySegment(
      HistorySegment segment) {
    return context
        .agents()
        .callAll(
            agent ->
                agent
                    .storeSegment(segment)
                    .thenCompose(
                        closedCount ->
                            awaitIfRequired(
                                agent, catchUp(agent, closedCount, segment.id().round())))
                    .thenApply(unused -> true));
  }

  /** The return of a ledger node's machine must not delay the rounds. */
  private CompletableFuture<Void> awaitIfRequired(AgentPort agent, CompletableFuture<Void> copy) {
    return context.agents().listRequiredAgents().contains(agent) ? copy : Futures.createCompleted();
  }

  /** An agent lacks earlier rounds if it was unreachable, or the controller has moved to it. */
  private CompletableFuture<Void> catchUp(AgentPort agent, int closedCount, int endRound) {
    if (closedCount + 1 >= endRound || !laggingAgents.add(agent)) {
      return Futures.createCompleted();
    }
    return copyClosedRounds(agent, closedCount + 1, endRound)
        .whenComplete((unused, failure) -> laggingAgents.remove(agent));
  }

  private CompletableFuture<Void> copyClosedRounds(AgentPort agent, int number, int endRound) {
    if (number >= endRound) {
      return Futures.createCompleted();
    }
    return buildSegment(number, SegmentId.Kind.CLOSED)
        .thenCompose(
            segment ->
                context.timers().awaitReply(agent.storeSegment(segment), AgentGroup.REPLY_TIMEOUT))
        .thenCompose(count -> copyClosedRounds(agent, Math.max(number, count) + 1, endRound));
  }
}
