package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.controller.log.LogSequence;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.VerifiedRound;

/**
 * Leaves the findings of the decided reads with the agents, in case the attempt ends without a
 * recording. Each publication has a revision from the ledger, so it replaces those of every earlier
 * controller, and a fenced controller publishes nothing new.
 */
final class FindingsPublisher {
  /** After this time a known loss is published without the evidence of a silent machine. */
  private static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(1);

  private final TrialContext context;
  private final RunningRecording recording;
  private final HarnessFaults harnessFaults;
  private final Supplier<List<RoundReport>> rounds;
  private final LogSequence<Integer> revisionLog;
  private final LogSequence<VerifiedRound> verifiedLog;
  private final Map<Integer, VerifiedRound> verifiedRounds = new HashMap<>();
  private final Map<Integer, RoundFindings> publishedByRound = new HashMap<>();
  private CompletableFuture<?> lastComputation = Futures.createCompleted();
  private CompletableFuture<?> lastTransfer = Futures.createCompleted();
  private int lastRevision;

  /** The time of the last request, up to which the rules need the events. */
  private long eventsEndMillis;

  private boolean eventsMissing;

  /**
   * {@code rounds} returns the rounds so far, with only those reads that the ledger has decided.
   */
  FindingsPublisher(
      TrialContext context,
      LedgerEvidence evidence,
      HarnessFaults harnessFaults,
      Supplier<List<RoundReport>> rounds) {
    this.context = context;
    this.recording = new RunningRecording(context, evidence);
    this.harnessFaults = harnessFaults;
    this.rounds = rounds;
    this.revisionLog = new LogSequence<>(context.log(), "findings/", Integer.class);
    this.lastRevision = revisionLog.recoverValues().size();
    this.verifiedLog = new LogSequence<>(context.log(), "verified/", VerifiedRound.class);
    verifiedLog.recoverValues().forEach(round -> verifiedRounds.put(round.number(), round));
  }

  /** See {@link RoundObservation#primariesVerified}. */
  RoundObservation markIfVerified(int number, RoundObservation round) {
    VerifiedRound verified = verifiedRounds.get(number);
    return verified == null ? round : verified.markRound(round);
  }

  /** Returns whether the last revision was computed without some of the events that it needs. */
  boolean hasMissingEvents() {
    return eventsMissing;
  }

  /**
   * Completes once every reachable agent has the current findings.
   *
   * @param stepEffects completes when the current round's steps have their agents' effects
   */
  CompletableFuture<?> publishFindings(CompletableFuture<?> stepEffects) {
    eventsEndMillis = context.clock().getMillis();
    CompletableFuture<Void> evidence =
        CompletableFuture.allOf(context.events().fetchWorkerEvents(), stepEffects);
    return context
        .timers()
        .awaitReply(evidence, EVIDENCE_TIMEOUT)
        .handle((unused, timeout) -> timeout == null)
        .thenCompose(
            complete ->
                complete
                    ? publishRevision()
                    : CompletableFuture.allOf(
                        publishRevision(), evidence.thenCompose(unused -> publishRevision())));
  }

  /** Computations run one at a time, which bounds their memory and orders their revisions. */
  private CompletableFuture<Void> publishRevision() {
    CompletableFuture<CompletableFuture<?>> computation =
        lastComputation.thenCompose(unused -> computeRevision());
    lastComputation = computation;
    return computation.thenCompose(CompletableFuture::allOf);
  }

  /**
   * The roles are saved too, so that no successor judges a read with fewer of them. Returns the
   * transfer to the agents.
   */
  private CompletableFuture<CompletableFuture<?>> computeRevision() {
    int revision = ++lastRevision;
    CompletableFuture<Void> decisions =
        CompletableFuture.allOf(
            context.monitor().saveObservations(), revisionLog.appendValue(revision));
    List<Event> events = context.events().listWorkerEvents(eventsEndMillis);
    eventsMissing =
        events.stream().anyMatch(event -> event.kind().equals(EventKinds.EVENTS_MISSING));
    return recording
        .computeFindings(rounds.get(), harnessFaults.listStepsSoFar(), events)
        .thenCombine(decisions, (findings, unused) -> transferChanges(findings, revision));
  }

  /**
   * A revision can move a write to a later round, so the earlier rounds are corrected only after
   * the agents have the last one.
   */
  private CompletableFuture<?> transferChanges(RunningRecording.Findings findings, int revision) {
    for (VerifiedRound round : findings.verifiedRounds()) {
      if (verifiedRounds.putIfAbsent(round.number(), round) == null) {
        context.timers().superviseTask(verifiedLog.appendValue(round));
      }
    }
    List<RoundFindings> changed = new ArrayList<>();
    for (RoundFindings round : findings.rounds()) {
      if (!round.equals(publishedByRound.put(round.number(), round))) {
        changed.add(round.withRevision(revision));
      }
    }
    if (!changed.isEmpty()) {
      RoundFindings lastRound = changed.remove(changed.size() - 1);
      AgentGroup agents = context.agents();
      lastTransfer =
          CompletableFuture.allOf(
              lastTransfer,
              agents
                  .recordRoundFindings(lastRound)
                  .thenCompose(
                      unused ->
                          Futures.awaitAll(changed.stream().map(agents::recordRoundFindings))));
    }
    return lastTransfer;
  }
}
