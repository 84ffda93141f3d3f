package org.lossmeter.controller.load;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.WorkerApi;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.Role;

/** Starts, polls, marks and stops the attempt's load workers. */
public final class WorkerGroup {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(2);

  /** A worker that a harness fault has stopped must not delay the fault past that stop. */
  private static final Duration HARNESS_FAULT_MARKER_TIMEOUT = Duration.ofMillis(500);

  /** How long a worker may take to commit its last outcomes, beyond {@code load.timeout}. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final LoadSettings load;
  private final Duration markerTimeout;
  private final Timers timers;
  private final LoadClock clock;
  private final Map<String, WorkerApi> workers = new LinkedHashMap<>();
  private final LoadHistory history;
  private final WorkerSilence silence;
  private RateSchedule schedule = RateSchedule.UNCHANGED;
  private LoadObservation baseline = LoadObservation.ZERO;
  private @Nullable Long measuredRate;

  private final NavigableMap<Long, LoadObservation> recentObservations = new TreeMap<>();

  /** Whether idle workers are told to start. It is false before and after the load. */
  private boolean running;

  public WorkerGroup(
      AttemptPlan plan, Timers timers, LoadClock clock, Function<String, WorkerApi> connector) {
    this.load = plan.settings().load();
    this.markerTimeout =
        plan.settings().harnessFaults().isEmpty() ? MARKER_TIMEOUT : HARNESS_FAULT_MARKER_TIMEOUT;
    this.history = new LoadHistory(plan.settings().fault().count());
    this.timers = timers;
    this.silence = new WorkerSilence(timers);
    this.clock = clock;
    plan.getProcesses(Role.WORKER)
        .forEach(worker -> workers.put(worker.name(), connector.apply(worker.name())));
  }

  public LoadHistory getHistory() {
    return history;
  }

  /** Fails unless every worker holds its reservations and connections. */
  public CompletableFuture<Void> checkReady() {
    return requestStatuses(STATUS_TIMEOUT, WorkerApi::getStatus)
        .thenCompose(
            replies -> {
              for (WorkerStatus status : replies.values()) {
                if (status.state() == WorkerStatus.State.CONNECTING
                    && status.setupFailure() != null) {
                  return CompletableFuture.failedFuture(
                      new PermanentSetupException(status.setupFailure()));
                }
              }
              replies.values().removeIf(status -> status.state() == WorkerStatus.State.CONNECTING);
              List<String> waiting =
                  workers.keySet().stream().filter(worker -> !replies.containsKey(worker)).toList();
              return waiting.isEmpty()
                  ? Futures.createCompleted()
                  : CompletableFuture.failedFuture(
                      new IOException("the workers " + waiting + " are not ready"));
            });
  }

  /**
   * The workers' position in the rate schedule.
   *
   * @param millis 0 if the load has not started
   * @param advancing whether it includes the time until now, which a stopped worker's does not
   */
  record Position(long millis, boolean advancing) {}

  /** Adopts the rate schedule of an earlier controller from the workers. */
  CompletableFuture<Position> recoverPosition() {
    return requestStatuses(STATUS_TIMEOUT, WorkerApi::getStatus)
        .thenApply(
            replies -> {
              // A clock ahead of any worker's would count slots as due that the worker never
              // missed.
              long elapsedMillis =
                  replies.values().stream()
                      .mapToLong(WorkerStatus::elapsedMillis)
                      .filter(millis -> millis > 0)
                      .min()
                      .orElse(0);
              return new Position(
                  schedule.changes().stream()
                      .mapToLong(RateSchedule.Change::elapsedMillis)
                      .reduce(elapsedMillis, Math::max),
                  elapsedMillis > 0
                      && replies.values().stream()
                          .noneMatch(status -> status.state() == WorkerStatus.State.STOPPED));
            });
  }

  /**
   * Starts the workers and the clock at {@code elapsedMillis}, and polls until {@link #stopLoad}.
   */
  CompletableFuture<Void> startLoad(long elapsedMillis) {
    running = true;
    return startWorkers(workers.keySet(), () -> Math.max(elapsedMillis, clock.getMillis()))
        .thenRun(
            () -> {
              clock.startAt(elapsedMillis);
              timers.superviseTask(
                  timers.pollUntil(
                      getPollInterval(), () -> observeLoad().thenApply(unused -> !running)));
            });
  }

  Duration getPollInterval() {
    return Duration.ofMillis(Math.max(250, 2L * workers.size()));
  }

  List<String> listNames() {
    return List.copyOf(workers.keySet());
  }

  RateSchedule getSchedule() {
    return schedule;
  }

  /** Ignores a schedule that is older than the current one. */
  void setSchedule(RateSchedule newSchedule) {
    if (newSchedule.countRevisions() < schedule.countRevisions()) {
      return;
    }
    boolean changed = !schedule.equals(newSchedule);
    schedule = newSchedule;
    if (changed && running) {
      startWorkers(workers.keySet(), clock::getMillis);
    }
  }

  /** Completes when any client next receives an ack from {@code node}. */
  public CompletableFuture<Void> awaitAck(String node) {
    CompletableFuture<Void> firstAck = new CompletableFuture<>();
    workers.values().forEach(worker -> worker.awaitAck(node).thenAccept(firstAck::complete));
    return firstAck;
  }

  /** Returns null unless the search of {@code load.rate: auto} has ended. */
  public @Nullable Long getMeasuredRate() {
    return measuredRate;
  }

  void setMeasuredRate(long rate) {
    measuredRate = rate;
  }

  /** Makes every later observation count from {@code newBaseline}. */
  void setBaseline(LoadObservation newBaseline) {
    baseline = newBaseline;
    recentObservations.clear();
  }

  /** Returns the sums of the latest replies, without a request. */
  public LoadObservation getKnownCounters() {
    return createObservation(clock.getMillis(), 0, Map.of());
  }

  /** Requests every worker's counters, and starts the load on workers that were restarted. */
  public CompletableFuture<LoadObservation> observeLoad() {
    long millis = clock.getMillis();
    return requestStatuses(STATUS_TIMEOUT, WorkerApi::getStatus)
        .thenApply(
            replies -> {
              history.recordSample(clock.getMillis());
              if (running) {
                startWorkers(
                    replies.entrySet().stream()
                        .filter(
                            reply ->
                                reply.getValue().state() == WorkerStatus.State.READY
                                    || !reply.getValue().rateSchedule().equals(schedule))
                        .map(Map.Entry::getKey)
                        .toList(),
                    clock::getMillis);
              }
              return rememberObservation(createObservation(millis, countDueSlots(millis), replies));
            });
  }

  /**
   * Returns the shortest observed interval of at least {@link LoadRules#MAX_IDLE_MILLIS} until
   * {@code end}, or else the one from the start of the load.
   */
  public LoadInterval findRecentInterval(LoadObservation end) {
    Map.Entry<Long, LoadObservation> start =
        recentObservations.floorEntry(end.millis() - LoadRules.MAX_IDLE_MILLIS);
    return new LoadInterval(start == null ? LoadObservation.ZERO : start.getValue(), end);
  }

  private LoadObservation rememberObservation(LoadObservation observation) {
    // A late reply has later counters than observation.millis().
    long nowMillis = clock.getMillis();
    recentObservations.put(nowMillis, observation);
    // A marker's counters can be as old as its timeout when its step begins.
    Long oldestMillis = recentObservations.floorKey(nowMillis - 2 * MARKER_TIMEOUT.toMillis());
    if (oldestMillis != null) {
      recentObservations.headMap(oldestMillis).clear();
    }
    return observation;
  }

  /**
   * Records the marker {@link Marker#WINDOW_STEP}, and returns the counters at it. They are absent
   * if a worker did not reply, because its older counters would credit the window with earlier
   * writes.
   */
  public CompletableFuture<Optional<LoadObservation>> markWindowStart(int round) {
    String step = Marker.qualifyStep(round, Marker.WINDOW_STEP);
    long millis = clock.getMillis();
    return requestStatuses(
            markerTimeout,
            worker ->
                worker
                    .markBefore(step)
                    .thenCompose(status -> worker.markAfter(step).thenApply(unused -> status)))
        .thenApply(
            replies ->
                replies.size() < workers.size()
                    ? Optional.empty()
                    : Optional.of(createObservation(millis, 0, replies)));
  }

  /**
   * Runs {@code injection} between the two markers of {@code step}. A worker whose first reply is
   * late may have taken its marker after the injection, so it gets no second marker and records
   * none.
   *
   * @param timed whether an earlier step has injected the fault, so that a silent worker must not
   *     delay this one
   * @param injection takes the counters at the first marker, and returns whether it was confirmed;
   *     without that, no marker is known to follow it
   */
  public CompletableFuture<Void> injectBetweenMarkers(
      String step, boolean timed, Function<LoadObservation, CompletableFuture<Boolean>> injection) {
    long millis = clock.getMillis();
    return timers
        .collectReplies(
            workers.keySet(),
            markerTimeout,
            worker -> {
              CompletableFuture<WorkerStatus> reply =
                  requestStatus(worker, api -> api.markBefore(step));
              return timed ? silence.limitWait(worker, reply) : reply;
            })
        .thenCompose(
            replies ->
                injection
                    .apply(createObservation(millis, countDueSlots(millis), replies))
                    .thenCompose(
                        confirmed -> markAfter(step, confirmed ? replies.keySet() : Set.of())));
  }

  private CompletableFuture<Void> markAfter(String step, Set<String> workerNames) {
    return timers
        .collectConfirmations(
            workerNames,
            markerTimeout,
            worker ->
                silence.limitWait(
                    worker, silence.trackReply(worker, getWorker(worker).markAfter(step))))
        .thenRun(() -> {});
  }

  /** Returns the load to its scheduled rate. A worker that misses this only slows the restore. */
  public void endSaturation() {
    if (load.isSaturating()) {
      timers.superviseTask(
          timers.collectConfirmations(
              workers.keySet(), STATUS_TIMEOUT, name -> getWorker(name).endSaturation()));
    }
  }

  /** Has every worker take the checkpoint {@code name}, and fails unless all of them confirm it. */
  public CompletableFuture<List<Checkpoint>> takeCheckpoints(String name) {
    return timers.awaitReply(
        Futures.collectResults(
            workers.values().stream().map(worker -> worker.takeCheckpoint(name)).toList()),
        load.computeOutcomeTimeout().plus(DRAIN_TIMEOUT));
  }

  /** Returns the committed prefix of every worker's stream, or none unless all workers reply. */
  public CompletableFuture<List<Checkpoint>> listCommittedPrefixes() {
    return timers
        .collectReplies(
            workers.keySet(), STATUS_TIMEOUT, name -> getWorker(name).getCommittedPrefix())
        .thenApply(
            replies ->
                replies.size() == workers.size() ? List.copyOf(replies.values()) : List.of());
  }

  /**
   * Lets every reachable worker drain and commit, and returns the counters of a load that was due
   * until {@code endMillis}.
   */
  public CompletableFuture<LoadObservation> stopLoad(long endMillis) {
    running = false;
    return requestStatuses(load.timeout().plus(DRAIN_TIMEOUT), WorkerApi::stopLoad)
        .thenApply(
            replies -> {
              history.recordSample(clock.getMillis());
              return createObservation(endMillis, countDueSlots(endMillis), replies);
            });
  }

  /**
   * Returns {@code total} with the probes of the {@code sealed} ledger. A worker's counters end
   * with its process, and a replacement controller never saw those of a dead one.
   */
  public LoadObservation addSealedWrites(LoadObservation total, Outcomes sealed) {
    ClientSlots slots = new ClientSlots(load.clients(), load.applicationClients());
    Map<String, Long> acknowledgedByNode = new TreeMap<>(total.acknowledgedByNode());
    sealed
        .getIdentitiesByNode(Outcome.ACKNOWLEDGED)
        .forEach(
            (node, acks) ->
                acknowledgedByNode.merge(
                    node,
                    slots.selectProbeWrites(acks).getCardinality()
                        - baseline.countAcknowledgedBy(node),
                    Math::max));
    return new LoadObservation(
        total.millis(),
        total.scheduled(),
        Math.max(
            total.sent(),
            slots.selectProbeWrites(sealed.getIssued()).getCardinality() - baseline.sent()),
        total.skipped(),
        total.stalled(),
        total.ledgerStallMillis(),
        acknowledgedByNode);
  }

  private LoadObservation createObservation(
      long millis, long dueSlots, Map<String, WorkerStatus> replies) {
    LoadObservation total = history.createObservation(millis, dueSlots, replies);
    Map<String, Long> acknowledgedByNode = new TreeMap<>(total.acknowledgedByNode());
    acknowledgedByNode.replaceAll((node, count) -> count - baseline.countAcknowledgedBy(node));
    return new LoadObservation(
        millis,
        total.scheduled() - baseline.scheduled(),
        total.sent() - baseline.sent(),
        total.skipped() - baseline.skipped(),
        total.stalled() - baseline.stalled(),
        total.ledgerStallMillis() - baseline.ledgerStallMillis(),
        acknowledgedByNode);
  }

  private long countDueSlots(long millis) {
    return countSlots(schedule, millis);
  }

  private long countSlots(RateSchedule rates, long millis) {
    return (long) rates.computeSlotsThrough(load, TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private CompletableFuture<Map<String, WorkerStatus>> requestStatuses(
      Duration timeout, Function<WorkerApi, CompletableFuture<WorkerStatus>> request) {
    return timers.collectReplies(
        workers.keySet(), timeout, worker -> requestStatus(worker, request));
  }

  private CompletableFuture<WorkerStatus> requestStatus(
      String worker, Function<WorkerApi, CompletableFuture<WorkerStatus>> request) {
    return silence
        .trackReply(worker, request.apply(getWorker(worker)))
        .thenApply(
            status -> {
              history.recordStatus(worker, status);
              // A worker that was silent at a takeover would ignore every older revision.
              if (status.rateSchedule().countRevisions() > schedule.countRevisions()) {
                schedule = status.rateSchedule();
              }
              return status;
            });
  }

  private CompletableFuture<?> startWorkers(Collection<String> names, LongSupplier elapsedMillis) {
    return timers.collectConfirmations(
        names,
        STATUS_TIMEOUT,
        name -> {
          WorkerApi worker = getWorker(name);
          CompletableFuture<Void> scheduled =
              schedule.equals(RateSchedule.UNCHANGED)
                  ? Futures.createCompleted()
                  : worker.setRateSchedule(schedule);
          return scheduled.thenCompose(unused -> worker.startLoad(elapsedMillis.getAsLong()));
        });
  }

  WorkerApi getWorker(String name) {
    return Objects.requireNonNull(workers.get(name), name);
  }
}
