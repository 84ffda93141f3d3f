package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.lossmeter.common.Event;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.load.WorkerApi;
import org.lossmeter.load.WorkerSamples;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.load.sample.LoadSampler;
import org.lossmeter.load.sample.LoadState;
import org.lossmeter.load.worker.AckObserver;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** One incarnation of a load worker with one client. Outcomes that it has not sent die with it. */
final class SimulatedWorker implements WorkerApi {
  private static final long MAX_LATENESS_NANOS = 250 * Simulator.MILLISECOND;

  private final LoadSettings load;
  private final SimulatedLedger ledger;
  private final GroundTruth truth;
  private final Executor ledgerChannel;
  private final SimulatedProcess process;
  private final SimulatedClient client;
  private final LoadSampler sampler;
  private final int incarnation;
  private final int clientId;
  private final List<Runnable> unsentEntries = new ArrayList<>();
  private final Map<String, Integer> markerByStep = new HashMap<>();
  private final Map<String, Long> acknowledgedByNode = new TreeMap<>();
  private final Map<Outcome, Long> outcomeCounts = new EnumMap<>(Outcome.class);
  private final CompletableFuture<WorkerStatus> drained = new CompletableFuture<>();
  private final Map<String, CompletableFuture<Void>> nextAckByNode = new TreeMap<>();
  private final Set<String> checkpointNames = new HashSet<>();
  private final Queue<PendingCheckpoint> checkpoints = new ArrayDeque<>();
  private WorkerStatus.State state = WorkerStatus.State.CONNECTING;
  private RateSchedule schedule = RateSchedule.UNCHANGED;
  private long originNanos;
  private long elapsedNanos;
  private long scheduledCount;
  private int sentCount;
  private long skippedCount;
  private long droppedCount;

  private record PendingCheckpoint(int sequence, CompletableFuture<Checkpoint> result) {}

  SimulatedWorker(TrialEnvironment environment, ProcessPlan plan, int incarnation) {
    this.incarnation = incarnation;
    load = environment.plan().settings().load();
    ledger = environment.ledger();
    truth = environment.truth();
    ledgerChannel = environment.getPath(plan.name(), SimulatedLedger.HOST).openChannel();
    process = new SimulatedProcess(environment.getSimulator());
    SimulatedAgent agent = environment.getMachine(plan.name()).getAgent();
    AckObserver acks =
        new AckObserver(
            (kind, node, details, micros) ->
                agent.appendEvent(
                    new Event(plan.name(), kind, node, details)
                        .withMillis(TimeUnit.MICROSECONDS.toMillis(micros))));
    client = new SimulatedClient(environment, plan.name(), process, acks, this::recordOutcome);
    clientId = (incarnation - 1) * load.workers() + plan.number();
    sampler =
        new LoadSampler(
            plan.name(),
            incarnation,
            load,
            node -> new SimulatedProbe(environment, plan.name(), process, node),
            this::readLoadState,
            () -> process.readClockNanos() / Simulator.MILLISECOND);
    process.scheduleRepeatedly(() -> 100 * Simulator.MILLISECOND, sampler::recordSample);
    long tickNanos = TimeUnit.SECONDS.toNanos(load.workers()) / load.rate();
    process.scheduleRepeatedly(
        () -> environment.getSimulator().getRandom(plan.name()).nextLong(2 * tickNanos),
        this::handleTick);
  }

  SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public CompletableFuture<WorkerStatus> getStatus() {
    sendDueWrites();
    return CompletableFuture.completedFuture(createStatus());
  }

  @Override
  public CompletableFuture<Void> startLoad(long elapsedMillis) {
    if (state == WorkerStatus.State.CONNECTING || state == WorkerStatus.State.READY) {
      truth.recordLoadStart();
      state = WorkerStatus.State.RUNNING;
      elapsedNanos = elapsedMillis * Simulator.MILLISECOND;
      originNanos = process.readClockNanos() - elapsedNanos;
      scheduledCount = countSlots(elapsedNanos);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> endSaturation() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setRateSchedule(RateSchedule newSchedule) {
    schedule = newSchedule;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<WorkerStatus> markBefore(String step) {
    CompletableFuture<WorkerStatus> status = getStatus();
    markerByStep.put(step, sentCount);
    return status;
  }

  @Override
  public CompletableFuture<WorkerStatus> markAfter(String step) {
    Integer before = markerByStep.remove(step);
    if (before != null) {
      Marker marker = new Marker(clientId, step, before, sentCount);
      unsentEntries.add(() -> ledger.recordMarker(marker));
    }
    return getStatus();
  }

  @Override
  public CompletableFuture<Checkpoint> takeCheckpoint(String name) {
    if (!checkpointNames.add(name)) {
      return CompletableFuture.failedFuture(new IOException(name + " was marked before"));
    }
    Marker marker = new Marker(clientId, name, sentCount, sentCount);
    unsentEntries.add(() -> ledger.recordMarker(marker));
    PendingCheckpoint checkpoint = new PendingCheckpoint(sentCount, new CompletableFuture<>());
    checkpoints.add(checkpoint);
    return checkpoint.result();
  }

  /** The simulated ledger replays all that it has committed. */
  @Override
  public CompletableFuture<Checkpoint> getCommittedPrefix() {
    return CompletableFuture.completedFuture(new Checkpoint("worker-1.1", 0));
  }

  @Override
  public CompletableFuture<WorkerStatus> stopLoad() {
    sendDueWrites();
    state = WorkerStatus.State.STOPPED;
    sampler.stopProbing();
    return drained;
  }

  @Override
  public CompletableFuture<WorkerSamples> listSamples(long maxAgeMillis, boolean endPeriod) {
    return CompletableFuture.completedFuture(sampler.listSamples(maxAgeMillis, endPeriod));
  }

  @Override
  public CompletableFuture<Void> awaitAck(String node) {
    return nextAckByNode.computeIfAbsent(node, key -> new CompletableFuture<>());
  }

  private void handleTick() {
    if (drained.isDone()) {
      return;
    }
    // A separate task runs after the replies that were queued while the process was stopped.
    process.scheduleTask(0, client::maintainConnection);
    if (state == WorkerStatus.State.CONNECTING && client.isConnected()) {
      state = WorkerStatus.State.READY;
    }
    sendDueWrites();
    if (state == WorkerStatus.State.STOPPED && client.getPendingCount() == 0) {
      unsentEntries.add(() -> process.runTask(() -> drained.complete(createStatus())));
    }
    while (!checkpoints.isEmpty() && client.isResolvedThrough(checkpoints.element().sequence())) {
      PendingCheckpoint checkpoint = checkpoints.remove();
      unsentEntries.add(
          () ->
              process.runTask(
                  () ->
                      checkpoint
                          .result()
                          .complete(new Checkpoint("client-" + clientId, checkpoint.sequence()))));
    }
    if (!unsentEntries.isEmpty()) {
      List<Runnable> batch = List.copyOf(unsentEntries);
      unsentEntries.clear();
      ledgerChannel.execute(() -> batch.forEach(Runnable::run));
    }
  }

  private void sendDueWrites() {
    if (state != WorkerStatus.State.RUNNING) {
      return;
    }
    elapsedNanos = process.readClockNanos() - originNanos;
    long lateCount = countSlots(Math.max(0, elapsedNanos - MAX_LATENESS_NANOS));
    for (long dueCount = countSlots(elapsedNanos); scheduledCount < dueCount; scheduledCount++) {
      int writeId = Identities.encodeWriteId(clientId, sentCount + 1);
      if (scheduledCount < lateCount) {
        droppedCount++;
      } else if (!client.isConnected()) {
        skippedCount++;
        truth.recordOffer();
      } else if (ledger.reserveWrite(writeId)) {
        sentCount++;
        truth.recordOffer();
        client.sendWrite(writeId);
      } else {
        droppedCount++;
      }
    }
  }

  private long countSlots(long untilNanos) {
    return (long) Math.ceil(schedule.computeSlotsThrough(load, untilNanos) / load.workers());
  }

  private void recordOutcome(int writeId, Outcome outcome, AckOrigin origin) {
    String node = origin.node();
    outcomeCounts.merge(outcome, 1L, Long::sum);
    if (outcome == Outcome.ACKNOWLEDGED) {
      acknowledgedByNode.merge(node, 1L, Long::sum);
      if (nextAckByNode.containsKey(node)) {
        nextAckByNode.remove(node).complete(null);
      }
    }
    unsentEntries.add(() -> ledger.recordOutcome(writeId, outcome, origin));
  }

  private LoadState readLoadState() {
    sendDueWrites();
    long offeredCount = sentCount + skippedCount;
    return new LoadState(
        state == WorkerStatus.State.RUNNING,
        offeredCount + droppedCount,
        offeredCount,
        offeredCount
            - client.getPendingCount()
            - outcomeCounts.getOrDefault(Outcome.ACKNOWLEDGED, 0L),
        0,
        Map.copyOf(acknowledgedByNode),
        false,
        client.describeConnections());
  }

  private WorkerStatus createStatus() {
    long acknowledgedCount = outcomeCounts.getOrDefault(Outcome.ACKNOWLEDGED, 0L);
    long offeredCount = sentCount + skippedCount;
    return new WorkerStatus(
        incarnation,
        state,
        elapsedNanos / Simulator.MILLISECOND,
        scheduledCount,
        offeredCount,
        sentCount,
        acknowledgedCount,
        outcomeCounts.getOrDefault(Outcome.UNANSWERED, 0L),
        outcomeCounts.getOrDefault(Outcome.REJECTED, 0L),
        skippedCount,
        new TreeMap<>(acknowledgedByNode),
        0,
        0,
        null,
        null,
        new SlotCounters(
            offeredCount + droppedCount,
            sentCount,
            skippedCount,
            0,
            droppedCount,
            0,
            acknowledgedCount,
            0),
        client.getPendingCount(),
        schedule,
        null,
        0);
  }
}
