package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.TrialRecords;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.controller.fault.PromotionTerms;
import org.lossmeter.controller.load.RateReduction;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundSchedule;

/**
 * Runs the {@code fault.count} rounds under one load. Each but the last is read, decided in the
 * ledger, and only then restored, because a node that rejoins can bring writes back.
 */
public final class RoundSequence {
  private final TrialContext context;
  private final HarnessFaults harnessFaults;
  private final RoundReader reader;
  private final RestoreLog restoreLog;
  private final SegmentPublisher segments;
  private final RateReduction rateReduction;
  private final Round firstRound;

  /** The round after the finished ones; null until it starts. */
  private @Nullable Round currentRound;

  /** The rounds that have their own read. */
  private final List<RoundReport> finishedRounds = new ArrayList<>();

  /** The start of the next round; null while the last finished round is not restored. */
  private ClusterRestore.@Nullable Result restored;

  /** The round whose effects have ended and that has no read yet. */
  private RoundObservation unread = RoundObservation.NONE;

  /** Whether {@link NodeReturn} may still give {@link #unread} a primary. */
  private boolean nodesMayReturn;

  /** When the current round's deadline expired without a single primary. */
  private final List<Event> deadlineEvents = new ArrayList<>();

  /** Null until {@link #publishEnd}. */
  private @Nullable End publishedEnd;

  /**
   * How the rounds ended.
   *
   * @param unreadRound the round that the final read serves, if any
   * @param earlyEnd why fewer than {@code fault.count} rounds ran
   * @param failure the operation that failed, if one ended the rounds
   */
  public record End(
      @Nullable RoundReport unreadRound,
      @Nullable String earlyEnd,
      boolean interrupted,
      @Nullable RoundsFailure failure) {
    End(@Nullable RoundReport unreadRound, @Nullable String earlyEnd) {
      this(unreadRound, earlyEnd, false, null);
    }

    static End ofStopRequest(@Nullable RoundReport unreadRound) {
      return new End(unreadRound, "the coordinator ended the load early", true, null);
    }
  }

  /** Adopts the rounds of earlier controllers. */
  public RoundSequence(
      TrialContext context,
      RecordingPort recording,
      ClusterSetup.Result setup,
      HarnessFaults harnessFaults) {
    this.context = context;
    this.harnessFaults = harnessFaults;
    LedgerEvidence evidence =
        new LedgerEvidence(recording, context.plan().settings().load().countClientSlots());
    this.reader = new RoundReader(context, evidence);
    this.segments =
        new SegmentPublisher(
            context,
            new SegmentBuilder(
                context, new TrialRecords(context, setup.servers()), evidence, harnessFaults),
            finishedRounds::size,
            this::describeRound);
    this.restoreLog = new RestoreLog(context);
    this.rateReduction = new RateReduction(context);
    this.firstRound = createRound(1, setup.primary());
    restored = new ClusterRestore.Result(setup.primary(), 0, 0, /* loadInterrupted= */ false);
    for (Optional<RoundReport> report = context.log().findRecovered(getResultKey());
        report.isPresent();
        report = context.log().findRecovered(getResultKey())) {
      addFinishedRound(report.get());
      restored = context.log().findRecovered(getRestoreKey()).orElse(null);
    }
  }

  /** Returns the last finished round if its restore is due or under way, and otherwise null. */
  public @Nullable Integer findUnrestoredRound() {
    return restored == null && finishedRounds.size() < context.plan().settings().fault().count()
        ? finishedRounds.size()
        : null;
  }

  /** Returns whether this controller or an earlier one may have injected a step. */
  public boolean hasFaultBegun() {
    return !finishedRounds.isEmpty() || firstRound.hasFaultBegun();
  }

  /** Applies {@link HarnessFailureRules#hadMissedFailover} to the current round. */
  public boolean hadMissedFailover(long millis) {
    RoleHistory history = context.monitor().getHistory();
    return !(nodesMayReturn && history.listPrimaries(millis).isEmpty())
        && HarnessFailureRules.hadMissedFailover(
            history, unread, context.getFailoverSettings().deadline().toMillis(), millis);
  }

  public List<RoundObservation> listFinishedRounds() {
    return finishedRounds.stream().map(RoundReport::observation).toList();
  }

  public List<RoundReport> listRounds(End end) {
    List<RoundReport> rounds = new ArrayList<>();
    for (RoundReport round : finishedRounds) {
      rounds.add(round.withRestore(restoreLog.listObservations(rounds.size() + 1)));
    }
    return Stream.concat(rounds.stream(), Stream.ofNullable(end.unreadRound())).toList();
  }

  /** Leaves the way in which the rounds ended with the agents, where it outlasts the ledger. */
  public CompletableFuture<?> publishEnd(End end) {
    publishedEnd = end;
    return segments.publishOpenRound();
  }

  private SegmentBuilder.Input describeRound(int number) {
    boolean finished = number <= finishedRounds.size();
    RoundReport report = finished ? finishedRounds.get(number - 1) : describeUnfinishedRound();
    return new SegmentBuilder.Input(
        report.withRestore(restoreLog.listObservations(number - 1)),
        number == 1 ? null : finishedRounds.get(number - 2).getLastRead(),
        finished ? List.of() : List.copyOf(deadlineEvents),
        finished ? null : publishedEnd);
  }

  private RoundReport describeUnfinishedRound() {
    if (publishedEnd != null) {
      return Objects.requireNonNullElse(publishedEnd.unreadRound(), RoundReport.NONE);
    }
    return currentRound == null ? RoundReport.NONE : currentRound.describeProgress();
  }

  /**
   * Runs the remaining rounds, until the final read can follow.
   *
   * @param originMillis the time from which the offsets of {@code schedule} count
   * @param loadEnd called after the last round's fault; completes when the load may stop
   */
  public CompletableFuture<End> runRounds(
      RoundSchedule schedule, long originMillis, Supplier<CompletableFuture<?>> loadEnd) {
    CompletableFuture<End> rounds =
        runRemainingRounds(schedule, originMillis, loadEnd)
            .whenComplete((end, failure) -> rateReduction.restoreRate());
    // A predecessor may have decided a read without publishing it.
    publishInBackground();
    // The steps and roles after an intermediate read can decide whether it counts.
    return rounds.thenCompose(end -> publishIntermediateReads().thenApply(unused -> end));
  }

  private void publishInBackground() {
    context.timers().superviseTask(publishIntermediateReads());
  }

  private CompletableFuture<?> publishIntermediateReads() {
    return currentRound == null || currentRound.describeProgress().reads().isEmpty()
        ? Futures.createCompleted()
        : segments.publishIntermediateReads(currentRound.fetchEffects());
  }

  private CompletableFuture<End> runRemainingRounds(
      RoundSchedule schedule, long originMillis, Supplier<CompletableFuture<?>> loadEnd) {
    ClusterRestore.Result start = restored;
    if (start == null) {
      monitorOverrun(finishedRounds.size(), schedule, originMillis);
    }
    CompletableFuture<Optional<End>> stage =
        start == null
            ? segments.publishClosedRound().thenCompose(unused -> restoreCluster())
            : runRound(start, schedule, originMillis, loadEnd);
    return stage.thenCompose(
        end ->
            end.map(CompletableFuture::completedFuture)
                .orElseGet(() -> runRemainingRounds(schedule, originMillis, loadEnd)));
  }

  /** The read and restore of round {@code number} are planned to end at the next steady load. */
  private void monitorOverrun(int number, RoundSchedule schedule, long originMillis) {
    Duration plannedEnd = schedule.computeOffset(number + 1).minus(schedule.computeSteadyTime());
    rateReduction.monitorOverrun(number, originMillis + plannedEnd.toMillis());
  }

  private CompletableFuture<Optional<End>> runRound(
      ClusterRestore.Result start,
      RoundSchedule schedule,
      long originMillis,
      Supplier<CompletableFuture<?>> loadEnd) {
    int number = finishedRounds.size() + 1;
    int count = schedule.settings().fault().count();
    context.monitor().startRound(start.observationCount());
    context.progress().setRound(number, count);
    context.progress().setActivity("writing to " + start.primary());
    Round round = number == 1 ? firstRound : createRound(number, start.primary());
    currentRound = round;
    // A shorter window would not show that the primary had just been idle.
    long steadyMillis =
        start.loadInterrupted()
            ? LoadWindow.LENGTH_MILLIS
            : schedule.computeSteadyTime().toMillis();
    long earliestMillis = number == 1 ? 0 : start.millis() + steadyMillis;
    OptionalLong fullRateMillis = rateReduction.restoreRate();
    if (fullRateMillis.isPresent()) {
      // The replicas' lag returns in the first of the two windows.
      earliestMillis =
          Math.max(earliestMillis, fullRateMillis.getAsLong() + 2 * LoadWindow.LENGTH_MILLIS);
    }
    long dueMillis =
        Math.max(earliestMillis, originMillis + schedule.computeOffset(number).toMillis());
    return round
        .runFault(Math.max(originMillis, start.millis()), dueMillis)
        .thenCompose(
            report -> {
              nodesMayReturn = !context.plan().settings().fault().requiresFailover();
              monitorFailover(report.observation());
              if (report.degraded()) {
                return endRounds(handleDegradation(number, report));
              }
              return number == count
                  ? finishLastRound(round, report, loadEnd.get()).thenApply(Optional::of)
                  : awaitSettled(round, report)
                      .thenCompose(
                          settled -> {
                            monitorOverrun(number, schedule, originMillis);
                            return readPrimary(settled);
                          });
            });
  }

  private End handleDegradation(int number, RoundReport report) {
    if (number > 1 && isStopRequested()) {
      return End.ofStopRequest(null);
    }
    context.progress().setActivity("degraded before the fault");
    return number == 1
        ? new End(report, null)
        : new End(null, describeDegradation(number, report), false, findReplicationFailure(report));
  }

  private static CompletableFuture<Optional<End>> endRounds(End end) {
    return CompletableFuture.completedFuture(Optional.of(end));
  }

  private CompletableFuture<End> finishLastRound(
      Round round, RoundReport report, CompletableFuture<?> loadEnd) {
    return CompletableFuture.anyOf(loadEnd, context.progress().awaitStopRequest())
        .thenCompose(unused -> awaitSettled(round, report))
        .thenApply(
            settled -> loadEnd.isDone() ? new End(settled, null) : End.ofStopRequest(settled));
  }

  /** After the return of dead nodes, the failover tool has {@code failover.deadline} again. */
  private CompletableFuture<RoundReport> awaitSettled(Round round, RoundReport report) {
    return round
        .awaitNodeReturn(report)
        .thenCompose(
            returned -> {
              if (nodesMayReturn) {
                nodesMayReturn = false;
                // A node that does not recover leaves the first deadline in force.
                monitorFailover(
                    (returned.observation().effectsEndMillis() == null ? report : returned)
                        .observation());
              }
              return round.awaitSettled(returned);
            });
  }

  /**
   * The checkpoint shows a replacement controller that the machines still worked when the failover
   * was missed. The segment outlasts the ledger.
   */
  private void monitorFailover(RoundObservation round) {
    unread = round;
    if (round.effectsEndMillis() != null) {
      long dueMillis =
          round.effectsEndMillis() + context.getFailoverSettings().deadline().toMillis();
      CompletableFuture<Void> deadline = context.clock().awaitTime(dueMillis);
      context.timers().superviseTask(deadline.thenRun(() -> checkFailover(dueMillis)));
    }
  }

  private void checkFailover(long dueMillis) {
    if (!hadMissedFailover(dueMillis)) {
      return;
    }
    deadlineEvents.add(
        new Event(Role.CONTROLLER.formatName(1), EventKinds.DEADLINE_EXPIRED, "", Map.of())
            .withMillis(dueMillis));
    context.timers().superviseTask(segments.publishOpenRound());
    context.timers().superviseTask(context.processMonitor().saveCheckpoint(dueMillis));
  }

  private boolean isStopRequested() {
    return context.progress().awaitStopRequest().isDone();
  }

  private CompletableFuture<Optional<End>> readPrimary(RoundReport report) {
    context.progress().setActivity("reading the new rows");
    CompletableFuture<RoundReport> read =
        context
            .workers()
            .observeLoad()
            .thenCompose(end -> addRead(report, end))
            .thenCompose(result -> saveObservations(result).thenApply(unused -> result));
    return decideOrEnd(
        read,
        getResultKey(),
        this::addFinishedRound,
        report,
        RoundReader::classifyFailure,
        "the read of round " + (finishedRounds.size() + 1));
  }

  private CompletableFuture<RoundReport> addRead(RoundReport report, LoadObservation end) {
    return reader
        .readSettledPrimary(report.observation(), harnessFaults::listStepsSoFar)
        .thenApply(rows -> report.withRead(end, rows));
  }

  private CompletableFuture<Void> saveObservations(RoundReport report) {
    return CompletableFuture.allOf(
        context.monitor().saveObservations(),
        context.processMonitor().saveCheckpoint(report.observation().findEndMillis()));
  }

  private CompletableFuture<Optional<End>> restoreCluster() {
    int number = finishedRounds.size();
    if (isStopRequested()) {
      return endRounds(End.ofStopRequest(null));
    }
    if (HarnessFailureRules.keepsFailingSteps(listFinishedRounds())) {
      return endRounds(new End(null, "steps kept failing until round " + number));
    }
    if (context.log().isNearlyFull()) {
      return endRounds(
          new End(null, "the ledger's decisions reached their size limit after round " + number));
    }
    RoundObservation round = finishedRounds.get(number - 1).observation();
    Optional<String> higherTermNode = findDownNodeWithHigherTerm(round);
    if (higherTermNode.isPresent()) {
      String message =
          "a promote step of round %s left %s down with a higher term than the primary's, so its restart would depose the primary";
      return endRounds(new End(null, message.formatted(number, higherTermNode.get())));
    }
    context.progress().setRound(number, context.plan().settings().fault().count());
    context.progress().setActivity("restoring the cluster");
    ClusterRestore restore =
        new ClusterRestore(
            context, restoreLog, number, round, reader.getPreviousCursor(), segments);
    return decideOrEnd(
        restore.restoreCluster(),
        getRestoreKey(),
        result -> restored = result,
        null,
        failure -> RoundsFailure.Kind.RESTORE,
        "the restore after round " + number);
  }

  /**
   * The built-in manager starts an election when it sees a higher term. A restarted node whose log
   * has that term wins it with stale rows, a loss that the restore would have caused.
   */
  private Optional<String> findDownNodeWithHigherTerm(RoundObservation round) {
    if (!context.getFailoverSettings().hasBuiltinManager()) {
      return Optional.empty();
    }
    RoleHistory history = context.monitor().getHistory();
    long primaryTerm =
        history.findLastPrimary(Long.MAX_VALUE).map(RoleObservation::term).orElse(Long.MAX_VALUE);
    List<String> reachableNodes =
        context.monitor().listStatuses().stream().map(NodeStatus::node).toList();
    PromotionTerms terms = new PromotionTerms(context.monitor().listObservations());
    return history.listNodes().stream()
        .filter(node -> !reachableNodes.contains(node))
        .filter(node -> terms.hasAssignedHigherTerm(round.steps(), node, primaryTerm))
        .findFirst();
  }

  /** A failure of {@code task} ends the rounds. A failure of the decision ends the attempt. */
  private <T> CompletableFuture<Optional<End>> decideOrEnd(
      CompletableFuture<T> task,
      LogKey<T> key,
      Consumer<T> listener,
      @Nullable RoundReport unreadRound,
      Function<Throwable, RoundsFailure.Kind> classifier,
      String description) {
    long startMillis = context.clock().getMillis();
    return task.handle(
            (value, error) -> {
              if (error == null) {
                return context
                    .log()
                    .decideValue(key, value)
                    .thenAccept(listener)
                    .thenApply(unused -> Optional.<End>empty());
              }
              RoundsFailure failure =
                  new RoundsFailure(
                      classifier.apply(error), startMillis, context.clock().getMillis());
              String message = description + " failed: " + Failures.describeFailure(error);
              return endRounds(new End(unreadRound, message, false, failure));
            })
        .thenCompose(Function.identity());
  }

  private static @Nullable RoundsFailure findReplicationFailure(RoundReport report) {
    return report.unplannedFaults().stream()
        .filter(fault -> fault.kind() == UnplannedFault.Kind.REPLICATION_DOWN)
        .map(
            fault ->
                new RoundsFailure(
                    RoundsFailure.Kind.REPLICATION,
                    Objects.requireNonNull(fault.startMillis()),
                    Objects.requireNonNull(fault.endMillis())))
        .findFirst()
        .orElse(null);
  }

  private static String describeDegradation(int number, RoundReport report) {
    return "the cluster was degraded before round "
        + number
        + ": "
        + report.unplannedFaults().stream()
            .map(UnplannedFault::describeFault)
            .findFirst()
            .orElse("a node was promoted without a fault step");
  }

  private void addFinishedRound(RoundReport report) {
    finishedRounds.add(report);
    unread = RoundObservation.NONE;
    deadlineEvents.clear();
    reader.finishRound(report);
    restored = null;
    currentRound = null;
  }

  private Round createRound(int number, String primary) {
    return new Round(
        context,
        RoundPlan.create(context.plan().settings(), number, primary),
        harnessFaults,
        reader,
        this::publishInBackground);
  }

  private LogKey<RoundReport> getResultKey() {
    return new LogKey<>(
        RoundPlan.formatIdPrefix(finishedRounds.size() + 1) + "result", RoundReport.class);
  }

  private LogKey<ClusterRestore.Result> getRestoreKey() {
    return new LogKey<>(
        RoundPlan.formatIdPrefix(finishedRounds.size()) + "restored", ClusterRestore.Result.class);
  }
}
