package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.MachineMonitor;
import org.lossmeter.controller.agents.RestartLimit;
import org.lossmeter.controller.log.DecisionProposal;
import org.lossmeter.controller.log.LogSequence;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.settings.Role;

/**
 * Records each {@code failover.deadline} that expires without a single primary, although the
 * controller ran and the cluster's machines answered throughout, or outages have reached the {@link
 * RestartLimit}. No later failure of the harness excuses it.
 */
final class FailoverDeadlines {
  private final TrialContext context;
  private final DecisionProposal.Store proposalStore;
  private final Runnable expiryListener;
  private final LogSequence<Expiry> expiryLog;
  private final List<Expiry> expiries;
  private final LogSequence<Expiry> lateFailoverLog;

  /** The expiries after which a single primary appeared before any disturbance of the harness. */
  private final List<Expiry> lateFailovers;

  /** The round whose effects have ended and that has no read yet. */
  private RoundObservation unread = RoundObservation.NONE;

  /** Whether {@link NodeReturn} may still give {@link #unread} a primary. */
  private boolean nodesMayReturn;

  record Expiry(int round, long millis) {
    Event toEvent() {
      return new Event(Role.CONTROLLER.formatName(1), EventKinds.DEADLINE_EXPIRED, "", Map.of())
          .withMillis(millis);
    }
  }

  /** Adopts the expiries of earlier controllers. {@code expiryListener} runs after each new one. */
  FailoverDeadlines(
      TrialContext context, DecisionProposal.Store proposalStore, Runnable expiryListener) {
    this.proposalStore = proposalStore;
    this.context = context;
    this.expiryListener = expiryListener;
    this.expiryLog = new LogSequence<>(context.log(), "expired-deadlines/", Expiry.class);
    this.expiries = new ArrayList<>(expiryLog.recoverValues());
    this.lateFailoverLog = new LogSequence<>(context.log(), "late-failovers/", Expiry.class);
    this.lateFailovers = new ArrayList<>(lateFailoverLog.recoverValues());
  }

  /** Starts the deadline of round {@code number} at the end of its effects. */
  void startDeadline(int number, RoundObservation round, boolean mayRestartNodes) {
    unread = round;
    nodesMayReturn = mayRestartNodes;
    if (round.effectsEndMillis() != null && !HarnessFailureRules.mayLackPrimary(round)) {
      context.timers().superviseTask(awaitDeadline(number, round, new RestartLimit()));
    }
  }

  void stopDeadline() {
    unread = RoundObservation.NONE;
  }

  /** Returns the expiries of round {@code number}, which has no read. */
  List<Event> listEvents(int number) {
    return expiries.stream().filter(expiry -> expiry.round == number).map(Expiry::toEvent).toList();
  }

  /**
   * Returns the expiries of the finished {@code round} that still count. A failover that followed a
   * silence or a failure of the harness may owe its time, or the restart of a hung tool, to that. A
   * failed final read counts by itself, unless a machine has failed.
   */
  List<Event> listLastingEvents(int number, RoundObservation round) {
    return expiries.stream()
        .filter(expiry -> expiry.round == number)
        .filter(
            expiry ->
                round.read() == null
                    ? context.machines().hasFailedBetween(expiry.millis, Long.MAX_VALUE)
                    : !lateFailovers.contains(expiry))
        .map(Expiry::toEvent)
        .toList();
  }

  /**
   * The deadline starts again after a silence of one of the cluster's machines or of the
   * controller.
   */
  private long findStartMillis(RoundObservation round) {
    return Math.max(
        Objects.requireNonNull(round.effectsEndMillis()),
        Math.max(
            context.machines().getClusterOutages().getEndMillis(),
            context.monitor().getLastGapEndMillis()));
  }

  private CompletableFuture<?> awaitDeadline(
      int number, RoundObservation round, RestartLimit limit) {
    long startMillis = findStartMillis(round);
    long dueMillis = startMillis + context.getFailoverSettings().deadline().toMillis();
    return context
        .clock()
        .awaitTime(dueMillis)
        .thenCompose(
            unused ->
                hasMissedFailover(round, dueMillis)
                    ? context
                        .machines()
                        .checkAvailability(startMillis)
                        .thenAccept(
                            availability ->
                                handleExpiry(
                                    number, round, startMillis, dueMillis, availability, limit))
                    : CompletableFuture.<Void>completedFuture(null));
  }

  private void handleExpiry(
      int number,
      RoundObservation round,
      long startMillis,
      long dueMillis,
      MachineMonitor.Availability availability,
      RestartLimit limit) {
    if (availability == MachineMonitor.Availability.FAILED || !round.equals(unread)) {
      return;
    }
    long outageMillis =
        Math.max(
            context.machines().getClusterOutages().getStartMillis(),
            context.monitor().getLastGapEndMillis());
    if (findStartMillis(round) > startMillis && limit.tryRestart(outageMillis)) {
      context.timers().superviseTask(awaitDeadline(number, round, limit));
      return;
    }
    Expiry expiry = new Expiry(number, dueMillis);
    expiries.add(expiry);
    context.timers().superviseTask(expiryLog.appendValue(expiry, proposalStore));
    expiryListener.run();
    context.timers().superviseTask(awaitLateFailover(expiry));
    // A replacement controller dates a machine's failure from the last checkpoint.
    context.timers().superviseTask(context.processMonitor().saveCheckpoint(dueMillis));
  }

  private CompletableFuture<?> awaitLateFailover(Expiry expiry) {
    return context
        .timers()
        .waitUntil(() -> context.monitor().listPrimaries().size() == 1)
        .thenCompose(unused -> context.machines().checkAvailability(expiry.millis))
        .thenAccept(
            availability -> {
              if (availability == MachineMonitor.Availability.ANSWERED
                  && context.monitor().getLastGapEndMillis() <= expiry.millis) {
                lateFailovers.add(expiry);
                context.timers().superviseTask(lateFailoverLog.appendValue(expiry));
              }
            });
  }

  private boolean hasMissedFailover(RoundObservation round, long dueMillis) {
    RoleHistory history = context.monitor().getHistory();
    int primaryCount = history.listPrimaries(dueMillis).size();
    return round.equals(unread) && (primaryCount > 1 || (primaryCount == 0 && !nodesMayReturn));
  }
}
