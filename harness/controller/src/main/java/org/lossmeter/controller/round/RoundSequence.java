package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Event;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.TrialRecords;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.controller.fault.PromotionTerms;
import org.lossmeter.controller.load.RateReduction;
import org.lossmeter.controller.log.DecisionProposal;
import org.lossmeter.controller.log.LargeValue;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.settings.RoundSchedule;

/**
 * Runs the {@code fault.count} rounds under one load. Each but the last is read, decided in the
 * ledger, and only then restored, because a node that rejoins can bring writes back.
 */
public final class RoundSequence {
  private static final LogKey<End> FAILED_END = new LogKey<>("rounds/failure", End.class);
  private static final LogKey<FinalReadFailure> FAILED_FINAL_READ =
      new LogKey<>("final-read/failure", FinalReadFailure.class);

  private final TrialContext context;
  private final HarnessFaults harnessFaults;
  private final RoundReader reader;
  private final RestoreLog restoreLog;
  private final SegmentPublisher segments;
  private final RateReduction rateReduction;
  private final FailoverDeadlines deadlines;
  private final Round firstRound;

  /** The round after the finished ones; null until it starts. */
  private @Nullable Round currentRound;

  /** The rounds that have their own read. */
  private final List<RoundReport> finishedRounds = new ArrayList<>();

  /** The start of the next round; null while the last finished round is not restored. */
  private ClusterRestore.@Nullable Result restored;

  /** Null while the rounds continue. */
  private @Nullable End publishedEnd;

  private @Nullable FinalReadFailure finalReadFailure;

  /**
   * How the rounds ended.
   *
   * @param unreadRound the round that the final read serves, if any
   * @param earlyEnd why fewer than {@code fault.count} rounds ran
   * @param failure the operation that ended the rounds, if it failed while every machine answered
   */
  public record End(
      @Nullable RoundReport unreadRound,
      @Nullable String earlyEnd,
      boolean interrupted,
      @Nullable RoundsFailure failure)
      implements LargeValue {
    End(@Nullable RoundReport unreadRound, @Nullable String earlyEnd) {
      this(unreadRound, earlyEnd, false, null);
    }

    static End ofStopRequest(@Nullable RoundReport unreadRound) {
      return new End(unreadRound, "the coordinator ended the load early", true, null);
    }
  }

  /**
   * A final read that failed while every machine answered. It omits the last round, because the
   * sealed ledger stores no {@link LargeValue}.
   */
  public record FinalReadFailure(Invalidity invalidity, RoundsFailure operation) {
    /** Returns {@code end} with this failure, unless it has one. */
    public End addTo(End end) {
      return end.failure() != null
          ? end
          : new End(
              end.unreadRound(),
              "the final read failed: " + invalidity.detail(),
              end.interrupted(),
              operation);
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
    this.restoreLog = new RestoreLog(context, this::proposeOpenRound);
    this.rateReduction = new RateReduction(context);
    this.deadlines = new FailoverDeadlines(context, this::proposeOpenRound, this::publishOpenRound);
    this.firstRound = createRound(1, setup.primary());
    restored = new ClusterRestore.Result(setup.primary(), 0, 0, /* loadInterrupted= */ false);
    for (Optional<RoundReport> report = context.log().findRecovered(getResultKey());
        report.isPresent();
        report = context.log().findRecovered(getResultKey())) {
      addFinishedRound(report.get());
      restored = context.log().findRecovered(getRestoreKey()).orElse(null);
    }
    publishedEnd = context.log().findRecovered(FAILED_END).orElse(null);
    finalReadFailure = context.log().findRecovered(FAILED_FINAL_READ).orElse(null);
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

  /** Returns the finished rounds, and the unfinished one if it has a step. */
  public List<RoundObservation> listBegunRounds() {
    return Stream.concat(
            listFinishedRounds().stream(),
            Stream.of(describeUnfinishedRound().observation())
                .filter(round -> !round.steps().isEmpty()))
        .toList();
  }

  /** Returns the missed deadlines that no read of {@code rounds} has shown to be only late. */
  public List<Event> listDeadlineEvents(List<RoundObservation> rounds) {
    return IntStream.rangeClosed(1, rounds.size())
        .mapToObj(number -> deadlines.listLastingEvents(number, rounds.get(number - 1)))
        .flatMap(List::stream)
        .toList();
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
    if (publishedEnd == null || publishedEnd.failure() == null) {
      publishedEnd = finalReadFailure == null ? end : finalReadFailure.addTo(end);
    }
    return segments.publishOpenRound();
  }

  /** Publishes the unfinished round as it is, in the background. */
  public void publishOpenRound() {
    context.timers().superviseTask(segments.publishOpenRound());
  }

  /**
   * Leaves all that the ledger has decided with the agents, and returns whether none of them stored
   * a finding.
   */
  public CompletableFuture<Boolean> publishRemainder() {
    int number = finishedRounds.size() + 1;
    return segments.publishRemainder(
        !describeUnfinishedRound().reads().isEmpty()
            || (publishedEnd != null && publishedEnd.failure() != null)
            || !deadlines.listEvents(number).isEmpty()
            || restoreLog.listObservations(number - 1).stream()
                .anyMatch(observation -> observation.kind().isDamage())
            || context.serverChanges().hasChanges());
  }

  private SegmentBuilder.Input describeRound(int number) {
    boolean finished = number <= finishedRounds.size();
    return describeRound(
        number, finished ? finishedRounds.get(number - 1) : describeUnfinishedRound(), finished);
  }

  private SegmentBuilder.Input describeRound(int number, RoundReport report, boolean finished) {
    return describeRound(number, report, finished, finished ? null : publishedEnd);
  }

  private SegmentBuilder.Input describeRound(
      int number, RoundReport report, boolean finished, @Nullable End end) {
    return new SegmentBuilder.Input(
        report.withRestore(restoreLog.listObservations(number - 1)),
        number == 1 ? null : finishedRounds.get(number - 2).getLastRead(),
        finished
            ? deadlines.listLastingEvents(number, report.observation())
            : deadlines.listEvents(number),
        end);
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
    if (publishedEnd != null) {
      return CompletableFuture.completedFuture(publishedEnd);
    }
    CompletableFuture<End> rounds =
        runRemainingRounds(schedule, originMillis, loadEnd)
            .thenCompose(this::recordFailure)
            .whenComplete((end, failure) -> rateReduction.restoreRate());
    // A predecessor may have decided a read without publishing it.
    publishInBackground();
    // The steps and roles after an intermediate read can decide whether it counts.
    return rounds.thenCompose(end -> publishIntermediateReads().thenApply(unused -> end));
  }

  /** A replacement controller must not repeat an operation whose failure the agents hold. */
  private CompletableFuture<End> recordFailure(End end) {
    return end.failure() == null
        ? CompletableFuture.completedFuture(end)
        : decideFailure(FAILED_END, end, end)
            .thenCompose(decided -> publishEnd(decided).thenApply(unused -> decided));
  }

  /** Returns the failure of this controller's final read, or of an earlier one's. */
  public Optional<FinalReadFailure> findFinalReadFailure() {
    return Optional.ofNullable(finalReadFailure);
  }

  /** Like {@link #recordFailure(End)}, for the final read that follows {@code end}. */
  public CompletableFuture<FinalReadFailure> recordFinalFailure(End end, FinalReadFailure failure) {
    return decideFailure(FAILED_FINAL_READ, failure, failure.addTo(end))
        .thenCompose(
            decided -> {
              finalReadFailure = decided;
              return publishEnd(end).thenApply(unused -> decided);
            });
  }

  private <T> CompletableFuture<T> decideFailure(LogKey<T> key, T value, End failedEnd) {
    publishedEnd = failedEnd;
    return context
        .monitor()
        .saveObservations()
        .thenCompose(unused -> context.log().decideValue(key, value, this::proposeOpenRound));
  }

  private CompletableFuture<?> proposeOpenRound(DecisionProposal decision) {
    return segments.proposeDecision(decision, describeRound(finishedRounds.size() + 1));
  }

  private CompletableFuture<?> proposeRound(RoundReport report) {
    return segments.proposeRound(
        () -> describeRound(finishedRounds.size() + 1, report, /* finished= */ true));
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
    long nextMillis = computePlannedMillis(number + 1, schedule, originMillis);
    rateReduction.monitorOverrun(number, nextMillis - schedule.computeSteadyTime().toMillis());
  }

  private long computePlannedMillis(int number, RoundSchedule schedule, long originMillis) {
    LoadObservation counters = context.workers().getKnownCounters();
    Duration elapsed = Duration.ofMillis(counters.millis() - originMillis);
    return originMillis
        + schedule.computeOffset(number, elapsed, counters.sent(), counters.skipped()).toMillis();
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
    long dueMillis = Math.max(earliestMillis, computePlannedMillis(number, schedule, originMillis));
    return round
        .runFault(Math.max(originMillis, start.millis()), dueMillis)
        .thenCompose(
            report -> {
              deadlines.startDeadline(number, report.observation(), mayRestartNodes());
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
    if (number > 1 && isStopRequested() && findReplicationFailure(report) == null) {
      return End.ofStopRequest(null);
    }
    context.progress().setActivity("degraded before the fault");
    return createDegradedEnd(number, report);
  }

  private static End createDegradedEnd(int number, RoundReport report) {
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
              if (mayRestartNodes()) {
                // A node that does not recover leaves the first deadline in force.
                deadlines.startDeadline(
                    finishedRounds.size() + 1,
                    (returned.observation().effectsEndMillis() == null ? report : returned)
                        .observation(),
                    /* mayRestartNodes= */ false);
              }
              return round.awaitSettled(returned);
            });
  }

  private boolean mayRestartNodes() {
    return !context.plan().settings().fault().requiresFailover();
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
        result ->
            proposeRound(result)
                .thenCompose(unused -> context.log().decideValue(getResultKey(), result))
                .thenAccept(this::addFinishedRound),
        report,
        RoundReader::classifyFailure,
        "the read of round " + (finishedRounds.size() + 1));
  }

  private CompletableFuture<RoundReport> addRead(RoundReport report, LoadObservation end) {
    return context
        .machines()
        .repeatIfInterrupted(
            () -> reader.readSettledPrimary(report.observation(), harnessFaults::listStepsSoFar))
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
    // A failure of the ledger ends the attempt, and is no failure of the restore.
    return reader.loadExpectedRows().thenCompose(expected -> runRestore(number, round, expected));
  }

  private CompletableFuture<Optional<End>> runRestore(
      int number, RoundObservation round, ExpectedRows expected) {
    AtomicInteger startCount = new AtomicInteger();
    Supplier<CompletableFuture<ClusterRestore.Result>> restore =
        () ->
            new ClusterRestore(
                    context,
                    restoreLog,
                    number,
                    round,
                    reader.getPreviousCursor(),
                    expected,
                    segments)
                .restoreCluster(/* repeated= */ startCount.incrementAndGet() > 1);
    return decideOrEnd(
        context.machines().repeatIfInterrupted(restore),
        result ->
            context
                .log()
                .decideValue(getRestoreKey(), result)
                .thenAccept(decided -> restored = decided),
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

  /**
   * A failure of {@code task} ends the rounds, and is recorded unless a machine had failed. A
   * failure of the decision ends the attempt.
   */
  private <T> CompletableFuture<Optional<End>> decideOrEnd(
      CompletableFuture<T> task,
      Function<T, CompletableFuture<?>> decider,
      @Nullable RoundReport unreadRound,
      Function<Throwable, RoundsFailure.Kind> classifier,
      String description) {
    long startMillis = context.clock().getMillis();
    return task.handle(
            (value, error) -> {
              if (error == null) {
                return decider.apply(value).thenApply(unused -> Optional.<End>empty());
              }
              RoundsFailure failure =
                  context.machines().listFailures().isEmpty()
                      ? new RoundsFailure(
                          classifier.apply(error), startMillis, context.clock().getMillis())
                      : null;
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
    deadlines.stopDeadline();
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
        new RoundPublisher(number));
  }

  private final class RoundPublisher implements Round.Publisher {
    private final int number;

    RoundPublisher(int number) {
      this.number = number;
    }

    @Override
    public CompletableFuture<?> proposeRead(
        DecisionProposal decision, CompletableFuture<?> stepEffects, Supplier<RoundReport> report) {
      return segments.proposeIntermediateRead(
          decision, stepEffects, () -> describeRound(number, report.get(), /* finished= */ false));
    }

    @Override
    public CompletableFuture<?> proposeDegradation(DecisionProposal decision, RoundReport report) {
      End end = createDegradedEnd(number, report);
      return end.failure() == null
          ? Futures.createCompleted()
          : segments.proposeDecision(
              decision, describeRound(number, RoundReport.NONE, /* finished= */ false, end));
    }

    @Override
    public void publishReads() {
      publishInBackground();
    }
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
