package org.lossmeter.load.worker;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.load.WorkerApi;
import org.lossmeter.load.WorkerSamples;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.load.application.ApplicationLoad;
import org.lossmeter.load.application.Program;
import org.lossmeter.load.sample.LoadSampler;
import org.lossmeter.load.sample.LoadState;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.load.stream.MarkFile;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TimeoutAction;

/** A load worker's life cycle. Everything runs on one event loop, RPC calls included. */
public final class Worker implements WorkerApi, LedgerWriter.Listener {

  private static final long MAINTENANCE_INTERVAL_MICROS = 50_000;

  private final LongSupplier clockNanos;
  private final long originNanos;
  private final int clientCount;
  private final int incarnation;
  private final String streamName;
  private final TimeoutClock timeoutClock;
  private final BatchSchedule batches;
  private final LedgerStream ledger;
  private final ReservationWindows windows;
  private final ClientJournal journal;
  private final OutcomeRecorder recorder;
  private final AckObserver acks;
  private final ConnectionPool pool;

  /** Only the built-in manager is known to end a node's connections before it is promoted again. */
  private final boolean connectionsOutliveDemotion;

  private final LoadGenerator generator;
  private final LoadSampler sampler;
  private final @Nullable ApplicationLoad application;
  private final CompletableFuture<WorkerStatus> stopped = new CompletableFuture<>();
  private WorkerStatus.State state = WorkerStatus.State.CONNECTING;
  private long loadStartMicros;
  private long elapsedMicros;
  private long lastMaintenanceMicros = -MAINTENANCE_INTERVAL_MICROS;
  private long committedEntryCount;
  private boolean released;
  private @Nullable IllegalStateException sendFailure;

  /**
   * {@code clockNanos} must be monotonic. The caller calls {@link #handleTick} every few
   * milliseconds. {@code program} is null unless this worker runs {@code load.application}.
   */
  Worker(
      ProcessConfiguration configuration,
      WriteClient writeClient,
      EventLoop loop,
      Function<LedgerWriter.Listener, LedgerStream> ledgerFactory,
      LongSupplier clockNanos,
      AckObserver.Listener events,
      @Nullable Program program,
      QueueBudget budget)
      throws IOException {
    AttemptPlan plan = configuration.plan();
    LoadSettings load = plan.settings().load();
    int workerNumber = plan.getProcess(configuration.name()).number();
    ClientAssignment assignment = new ClientAssignment(load, workerNumber);
    this.incarnation = configuration.incarnation();
    this.streamName = StreamNames.formatWorkerStream(configuration);
    this.timeoutClock = new TimeoutClock(TimeUnit.MICROSECONDS.convert(load.timeout()));
    Duration batchInterval = plan.settings().ledger().batchInterval();
    this.batches = new BatchSchedule(batchInterval, writeClient.getGroupCommitInterval());
    this.clockNanos = clockNanos;
    // Workers on one machine then end their batches together, and share the ledger's fsyncs.
    long nowNanos = clockNanos.getAsLong();
    this.originNanos = nowNanos - Math.floorMod(nowNanos, batchInterval.toNanos());
    this.ledger = ledgerFactory.apply(this);
    int[] clientIds = assignment.computeClientIds(incarnation);
    int[] journalIds =
        program == null
            ? clientIds
            : IntStream.concat(
                    Arrays.stream(clientIds),
                    Arrays.stream(assignment.computeApplicationIds(incarnation)))
                .toArray();
    this.clientCount = journalIds.length;
    this.windows = new ReservationWindows(load, assignment, plan.settings().ledger().reservation());
    this.journal =
        new ClientJournal(journalIds, windows.computeSizes(clientCount), ledger::appendEntry);
    MarkFile markFile = new MarkFile(configuration, journalIds);
    this.recorder = new OutcomeRecorder(journal);
    long originMicros = TimeUnit.NANOSECONDS.toMicros(originNanos);
    AckObserver.Listener timedEvents =
        (kind, node, details, micros) ->
            events.recordEvent(kind, node, details, originMicros + micros);
    this.acks = new AckObserver(timedEvents);
    this.connectionsOutliveDemotion = !plan.settings().failover().hasBuiltinManager();
    this.application =
        program == null
            ? null
            : new ApplicationLoad(
                load, program, journalIds, journal, markFile, timedEvents, budget);
    int connectionCount =
        (clientIds.length + load.clientsPerConnection() - 1) / load.clientsPerConnection();
    this.pool =
        new ConnectionPool(
            writeClient,
            loop,
            plan.settings().describeTopology().listEndpoints(configuration.name()),
            assignment.computeConnectionShares(connectionCount),
            Stream.generate(() -> new RetryQueue(load.retries(), load.timeout(), recorder, budget))
                .limit(load.retries() > 0 ? connectionCount : 0)
                .toList(),
            connectionIndex -> cancelsOnTimeout(load, workerNumber, connectionIndex),
            node -> new ClientConnection(node, recorder, acks, this::readClockMicros));
    this.generator =
        new LoadGenerator(
            configuration,
            assignment,
            journal,
            markFile,
            pool,
            random -> new ProbeGenerator(plan.attemptId(), load, random));
    this.sampler =
        new LoadSampler(
            configuration.name(),
            incarnation,
            load,
            route -> writeClient.createProbe(route, loop),
            this::readLoadState,
            () -> TimeUnit.MICROSECONDS.toMillis(readClockMicros()));
  }

  /** The default is {@code both}, in which a connection that cannot cancel closes. */
  private static boolean cancelsOnTimeout(
      LoadSettings load, int workerNumber, int connectionIndex) {
    return switch (Objects.requireNonNullElse(load.onTimeout(), TimeoutAction.BOTH)) {
      case CLOSE -> false;
      case CANCEL -> true;
      case BOTH -> (workerNumber + connectionIndex) % 2 == 1;
    };
  }

  /**
   * Creates a worker that starts to connect and reserve. Must be called on {@code loop}. A failure
   * of a tick goes to the thread's uncaught exception handler.
   */
  public static Worker start(
      ProcessContext context, WriteClient writeClient, @Nullable Program program, EventLoop loop)
      throws IOException {
    // A write to a busy disk must not block the event loop.
    Executor eventWriter =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("event-log", true));
    EventLog eventLog = context.getEventLog();
    Worker worker =
        new Worker(
            context.getConfiguration(),
            writeClient,
            loop,
            listener -> LedgerStream.open(context, loop, listener),
            System::nanoTime,
            (kind, node, details, micros) ->
                eventWriter.execute(
                    () ->
                        eventLog.record(
                            kind, node, details, TimeUnit.MICROSECONDS.toNanos(micros))),
            program,
            QueueBudget.PROCESS);
    long intervalNanos =
        TickInterval.computeInterval(
                context.getPlan().settings(), writeClient.getGroupCommitInterval())
            .toNanos();
    Runnable tick = worker::handleTick;
    long delayNanos = Math.floorMod(worker.originNanos - System.nanoTime(), intervalNanos);
    loop.scheduleAtFixedRate(tick, delayNanos, intervalNanos, TimeUnit.NANOSECONDS)
        .addListener(
            ticks -> {
              if (!ticks.isCancelled()) {
                Thread.currentThread()
                    .getUncaughtExceptionHandler()
                    .uncaughtException(Thread.currentThread(), ticks.cause());
              }
            });
    return worker;
  }

  @Override
  public CompletableFuture<WorkerStatus> getStatus() {
    sendDueWrites(readClockMicros());
    return CompletableFuture.completedFuture(createStatus());
  }

  @Override
  public CompletableFuture<Void> startLoad(long elapsedMillis) {
    if (state == WorkerStatus.State.READY) {
      elapsedMicros = TimeUnit.MILLISECONDS.toMicros(elapsedMillis);
      loadStartMicros = readClockMicros() - elapsedMicros;
      generator.joinSchedule(elapsedMicros);
      pool.endSetup();
      if (application != null) {
        application.startLoad(elapsedMicros);
      }
      state = WorkerStatus.State.RUNNING;
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setRateSchedule(RateSchedule schedule) {
    if (schedule.countRevisions() >= generator.getSchedule().countRevisions()
        && !schedule.equals(generator.getSchedule())) {
      sendDueWrites(readClockMicros());
      if (!schedule.changes().equals(generator.getSchedule().changes())) {
        recorder.resetWriteLatency();
      }
      generator.setSchedule(schedule);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<WorkerSamples> listSamples(long maxAgeMillis, boolean endPeriod) {
    sendDueWrites(readClockMicros());
    return CompletableFuture.completedFuture(sampler.listSamples(maxAgeMillis, endPeriod));
  }

  @Override
  public CompletableFuture<Void> awaitAck(String node) {
    return recorder.awaitAck(node);
  }

  @Override
  public CompletableFuture<WorkerStatus> markBefore(String step) {
    sendDueWrites(readClockMicros());
    int[] queuedCounts = pool.countQueuedWrites(clientCount);
    if (application != null) {
      application.countOpenWrites(queuedCounts);
    }
    journal.markBefore(step, queuedCounts);
    acks.handleMarker(step, readClockMicros());
    if (Marker.isWindowStep(step)) {
      generator.setSaturating(true);
    }
    return CompletableFuture.completedFuture(createStatus());
  }

  @Override
  public CompletableFuture<WorkerStatus> markAfter(String step) {
    sendDueWrites(readClockMicros());
    if (!released) {
      journal.markAfter(step);
    }
    return CompletableFuture.completedFuture(createStatus());
  }

  @Override
  public CompletableFuture<Void> endSaturation() {
    generator.setSaturating(false);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Checkpoint> takeCheckpoint(String name) {
    CompletableFuture<Checkpoint> result = new CompletableFuture<>();
    if (application != null) {
      application.releaseAnswers();
    }
    if (released
        || !journal.startCheckpoint(
            name, entryCount -> result.complete(new Checkpoint(streamName, entryCount)))) {
      result.completeExceptionally(
          new IOException(streamName + " has stopped, or already has the marker " + name));
    }
    return result;
  }

  @Override
  public CompletableFuture<Checkpoint> getCommittedPrefix() {
    return CompletableFuture.completedFuture(new Checkpoint(streamName, committedEntryCount));
  }

  @Override
  public CompletableFuture<WorkerStatus> stopLoad() {
    sendDueWrites(readClockMicros());
    state = WorkerStatus.State.STOPPED;
    sampler.stopProbing();
    pool.startDraining(readClockMicros());
    if (application != null) {
      application.releaseAnswers();
    }
    return stopped;
  }

  @Override
  public void onCommit(long committedEntryCount) {
    this.committedEntryCount = committedEntryCount;
    recorder.handleCommit(committedEntryCount, readClockMicros());
  }

  @Override
  public void onFenced() {
    state = WorkerStatus.State.STOPPED;
    stopLoad()
        .completeExceptionally(
            new IOException("the ledger was sealed before the worker had drained"));
  }

  void handleTick() {
    long nowMicros = readClockMicros();
    if (sendFailure != null) {
      throw sendFailure;
    }
    // A late tick has many writes to send, and the outcomes must not wait for them.
    if (batches.handleTick(nowMicros, recorder.getResolvedCount())) {
      endBatch();
    }
    sendDueWrites(nowMicros);
    timeoutClock.recordTick(nowMicros);
    if (application != null) {
      application.resolveWrites(timeoutClock.getOldestAllowedMicros(), nowMicros);
    }
    sampler.handleTick(TimeUnit.MICROSECONDS.toMillis(nowMicros));
    if (nowMicros - lastMaintenanceMicros >= MAINTENANCE_INTERVAL_MICROS) {
      pool.maintainConnections(nowMicros, timeoutClock);
      if (connectionsOutliveDemotion) {
        pool.replaceStaleConnections(nowMicros, acks.getLongGapCount());
      }
      acks.stopIdleRuns(nowMicros);
      lastMaintenanceMicros = nowMicros;
    }
  }

  private void endBatch() {
    if (state == WorkerStatus.State.RUNNING
        && windows.followSchedule(generator.getSchedule(), elapsedMicros)) {
      journal.setWindowSizes(windows.computeSizes(clientCount));
    }
    journal.flushEntries();
    advanceState();
  }

  /** RPC calls run this too, so that their counters include every slot that is due. */
  private void sendDueWrites(long nowMicros) {
    if (state != WorkerStatus.State.RUNNING || sendFailure != null) {
      return;
    }
    elapsedMicros = nowMicros - loadStartMicros;
    try {
      generator.sendDueWrites(
          elapsedMicros, nowMicros, recorder.getResolvedCount(), ledger.isWritable());
      if (ledger.isWritable()) {
        generator.sendExtraWrites(nowMicros, recorder.getResolvedCount());
      }
      if (application != null && ledger.isWritable()) {
        application.sendDueWrites(
            elapsedMicros - LoadGenerator.MAX_LATENESS_MICROS, elapsedMicros, nowMicros);
      }
    } catch (RuntimeException | Error e) {
      // The RPC server would only report it, so the next tick ends the process.
      sendFailure = new IllegalStateException("sending the due writes failed", e);
      throw sendFailure;
    }
  }

  private void advanceState() {
    // A restarted worker must join the schedule even while there is no primary.
    if (state == WorkerStatus.State.CONNECTING
        && journal.isCommitted()
        && (incarnation > 1 || (pool.isConnected() && checkProbes()))) {
      state = WorkerStatus.State.READY;
    } else if (state == WorkerStatus.State.STOPPED
        && !stopped.isDone()
        && generator.getSentCount() == recorder.getResolvedCount()
        && (application == null || (application.isDrained() && application.stopProgram()))) {
      if (!released) {
        released = true;
        journal.releaseReservations();
        journal.flushEntries();
      } else if (journal.isCommitted()) {
        stopped.complete(createStatus());
      }
    }
  }

  /** Returns whether the first admission probes are over, and none was denied. */
  private boolean checkProbes() {
    sampler.recordSample();
    return sampler.isProbeSetupDone() && sampler.findSetupFailure() == null;
  }

  private SlotCounters createSlotCounters() {
    return generator.createCounters(
        recorder.getCount(Outcome.ACKNOWLEDGED),
        recorder.getStalledCount() + pool.countStalledWrites());
  }

  private LoadState readLoadState() {
    SlotCounters slots = createSlotCounters();
    long skippedCount = slots.skippedDisconnected() + slots.skippedBackpressure();
    return new LoadState(
        state == WorkerStatus.State.RUNNING,
        slots.scheduled(),
        slots.sent() + skippedCount,
        skippedCount + recorder.getResolvedCount() - slots.acknowledged(),
        slots.stalled(),
        recorder.getAcknowledgedByNode(),
        pool.hasRecentFullStall(),
        pool.describeConnections());
  }

  private WorkerStatus createStatus() {
    long stalledInFlightCount = pool.countStalledWrites();
    SlotCounters slots = createSlotCounters();
    long skippedCount = slots.skippedDisconnected() + slots.skippedBackpressure();
    return new WorkerStatus(
        incarnation,
        state,
        TimeUnit.MICROSECONDS.toMillis(elapsedMicros),
        generator.getScheduledCount(),
        slots.sent() + skippedCount,
        generator.getSentCount(),
        slots.acknowledged(),
        recorder.getCount(Outcome.UNANSWERED),
        recorder.getCount(Outcome.REJECTED),
        skippedCount,
        recorder.getAcknowledgedByNode(),
        generator.getStallMillis(),
        ledger.getBacklogBytes(),
        recorder.summarizeCommitLatency(),
        recorder.summarizeWriteLatency(),
        slots,
        generator.getSentCount() - recorder.getResolvedCount() - stalledInFlightCount,
        generator.getSchedule(),
        Optional.ofNullable(pool.findSetupFailure()).orElse(sampler.findSetupFailure()),
        pool.getLimitRefusalCount());
  }

  private long readClockMicros() {
    return TimeUnit.NANOSECONDS.toMicros(clockNanos.getAsLong() - originNanos);
  }
}
