package org.lossmeter.simulation.controller;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.load.WorkerApi;
import org.lossmeter.load.WorkerSamples;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.load.sample.LoadSampler;
import org.lossmeter.load.sample.LoadState;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.Simulator;

/** A worker whose counters follow its schedule and the cluster's current primary. */
final class FakeWorker implements WorkerApi {
  private static final long TICK_MILLIS = 10;

  /** The time of the latest first marker, by step. */
  final Map<String, Long> markerMillis = new TreeMap<>();

  final Set<String> closedMarkers = new TreeSet<>();

  /** A stopped worker neither replies nor sends. */
  boolean stopped;

  /** The highest rate that the cluster acknowledges, in writes/s. */
  long capacity = 1_000_000;

  /** Whether the status attributes the writes beyond {@link #capacity} to {@code conditions}. */
  boolean excessStalled;

  /** The node that acknowledges the writes; null for the first primary by name. */
  @Nullable String destination;

  /**
   * How a running primary answers a probe while {@link #capacity} is 0. Silence means that the load
   * does not reach it, and admission that its commits wait.
   */
  ProbeReply probeReply = ProbeReply.SILENT;

  /** Whether no write is outstanding although {@link #capacity} is 0. */
  boolean reconnecting;

  /** Whether the commits wait for something other than a replica. */
  boolean commitsHang;

  boolean repliesStalled;
  long limitRefusalCount;
  long lastStartMillis;
  long markerDelayMillis;

  /** Delays the replies to the requests for the status and the start. */
  long replyDelayMillis;

  @Nullable String setupFailure;
  private final Simulator simulator;
  private final FakeCluster cluster;
  private final LoadSettings load;
  private final ReplicationSettings replication;
  private final Map<String, Long> acknowledgedByNode = new TreeMap<>();
  private final Map<String, CompletableFuture<Void>> nextAckByNode = new TreeMap<>();
  private final List<PendingProbe> pendingProbes = new ArrayList<>();
  private final LoadSampler sampler;
  private WorkerStatus.State state = WorkerStatus.State.READY;
  private RateSchedule schedule = RateSchedule.UNCHANGED;
  private SlotCounters slots = SlotCounters.ZERO;
  private long elapsedMillis;
  private long lastAckMillis;

  private record PendingProbe(String node, CompletableFuture<AdmissionProbe.Result> result) {}

  FakeWorker(Simulator simulator, FakeCluster cluster, TrialSettings settings) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.load = settings.load();
    this.replication = settings.replication();
    this.sampler =
        new LoadSampler(
            "worker-1", 1, load, this::createProbe, this::readLoadState, simulator::getNowMillis);
  }

  /** Forgets the position in the load, as a new process does. */
  void clearPosition() {
    state = WorkerStatus.State.READY;
    elapsedMillis = 0;
  }

  @Override
  public CompletableFuture<WorkerStatus> getStatus() {
    return delayReply(readStatus());
  }

  private <T> CompletableFuture<T> delayReply(CompletableFuture<T> reply) {
    if (replyDelayMillis == 0) {
      return reply;
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    simulator.scheduleTask(replyDelayMillis * Simulator.MILLISECOND, () -> delay.complete(null));
    return delay.thenCompose(unused -> reply);
  }

  private CompletableFuture<WorkerStatus> readStatus() {
    long skipped = slots.skippedBackpressure();
    return stopped
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(
            new WorkerStatus(
                1,
                setupFailure == null ? state : WorkerStatus.State.CONNECTING,
                elapsedMillis,
                slots.scheduled(),
                slots.sent() + skipped,
                slots.sent(),
                slots.acknowledged(),
                0,
                0,
                skipped,
                Map.copyOf(acknowledgedByNode),
                0,
                0,
                null,
                null,
                slots,
                0,
                schedule,
                setupFailure,
                limitRefusalCount));
  }

  @Override
  public CompletableFuture<Void> startLoad(long startMillis) {
    if (state == WorkerStatus.State.READY) {
      state = WorkerStatus.State.RUNNING;
      elapsedMillis = startMillis;
      lastStartMillis = startMillis;
      simulator.scheduleTask(TICK_MILLIS * Simulator.MILLISECOND, this::handleTick);
    }
    return delayReply(Futures.createCompleted());
  }

  @Override
  public CompletableFuture<Void> endSaturation() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setRateSchedule(RateSchedule newSchedule) {
    if (newSchedule.countRevisions() >= schedule.countRevisions()) {
      schedule = newSchedule;
    }
    return Futures.createCompleted();
  }

  @Override
  public CompletableFuture<WorkerStatus> markBefore(String step) {
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    simulator.scheduleTask(markerDelayMillis * Simulator.MILLISECOND, () -> arrival.complete(null));
    return arrival
        .thenRun(() -> markerMillis.put(step, simulator.getNowMillis()))
        .thenCompose(unused -> getStatus());
  }

  @Override
  public CompletableFuture<WorkerStatus> markAfter(String step) {
    closedMarkers.add(step);
    return getStatus();
  }

  @Override
  public CompletableFuture<Checkpoint> takeCheckpoint(String name) {
    return markBefore(name).thenApply(status -> new Checkpoint("worker-1.1", status.sent()));
  }

  /** The simulated ledger replays all that it has committed. */
  @Override
  public CompletableFuture<Checkpoint> getCommittedPrefix() {
    return CompletableFuture.completedFuture(new Checkpoint("worker-1.1", 0));
  }

  @Override
  public CompletableFuture<WorkerStatus> stopLoad() {
    state = WorkerStatus.State.STOPPED;
    return getStatus();
  }

  @Override
  public CompletableFuture<WorkerSamples> listSamples(long maxAgeMillis, boolean endPeriod) {
    return stopped
        ? new CompletableFuture<>()
        : delayReply(
            CompletableFuture.completedFuture(sampler.listSamples(maxAgeMillis, endPeriod)));
  }

  private LoadState readLoadState() {
    return new LoadState(
        state == WorkerStatus.State.RUNNING,
        slots.scheduled(),
        slots.sent() + slots.skippedBackpressure(),
        slots.skippedBackpressure(),
        slots.stalled(),
        Map.copyOf(acknowledgedByNode),
        repliesStalled,
        Optional.ofNullable(destination)
            .or(cluster::findPrimary)
            .map(
                node ->
                    Map.of(
                        node,
                        new LoadState.Connections(node, capacity == 0 && !reconnecting ? 1 : 0, 1)))
            .orElse(Map.of()));
  }

  private AdmissionProbe createProbe(String node) {
    return new AdmissionProbe() {
      @Override
      public CompletableFuture<Result> sendProbe() {
        PendingProbe probe = new PendingProbe(node, new CompletableFuture<>());
        pendingProbes.add(probe);
        return probe.result();
      }

      @Override
      public void close() {}
    };
  }

  private void answerProbes() {
    for (PendingProbe probe : List.copyOf(pendingProbes)) {
      ProbeReply reply =
          cluster
              .findProbeFailure(probe.node())
              .orElse(capacity > 0 ? ProbeReply.ADMITTED : probeReply);
      if (reply != ProbeReply.SILENT) {
        pendingProbes.remove(probe);
        probe
            .result()
            .complete(
                new AdmissionProbe.Result(
                    reply, null, reply == ProbeReply.ADMITTED && isAwaitingReplica()));
      }
    }
  }

  private boolean isAwaitingReplica() {
    Duration fallbackTimeout = replication.fallbackTimeout();
    return capacity == 0
        && !commitsHang
        && (replication.mode() != ReplicationMode.ASYNC || cluster.primarySynchronous)
        && (fallbackTimeout == null || elapsedMillis - lastAckMillis < fallbackTimeout.toMillis());
  }

  @Override
  public CompletableFuture<Void> awaitAck(String node) {
    return nextAckByNode.computeIfAbsent(node, key -> new CompletableFuture<>());
  }

  private void handleTick() {
    if (state != WorkerStatus.State.RUNNING) {
      return;
    }
    elapsedMillis += TICK_MILLIS;
    long dueCount =
        Math.round(schedule.computeSlotsThrough(load, TimeUnit.MILLISECONDS.toNanos(elapsedMillis)))
            - slots.scheduled();
    long offeredCount = stopped ? 0 : dueCount;
    long sentCount =
        cluster.findPrimary().isEmpty() ? 0 : Math.min(offeredCount, capacity * TICK_MILLIS / 1000);
    lastAckMillis = sentCount > 0 ? elapsedMillis : lastAckMillis;
    Optional.ofNullable(destination)
        .or(cluster::findPrimary)
        .ifPresent(node -> acknowledgedByNode.merge(node, sentCount, Long::sum));
    cluster
        .findPrimary()
        .filter(node -> sentCount > 0)
        .map(nextAckByNode::remove)
        .ifPresent(ack -> ack.complete(null));
    slots =
        slots.add(
            new SlotCounters(
                dueCount,
                sentCount,
                0,
                offeredCount - sentCount,
                dueCount - offeredCount,
                0,
                sentCount,
                excessStalled ? offeredCount - sentCount : 0));
    if (!stopped) {
      answerProbes();
      sampler.handleTick(simulator.getNowMillis());
    }
    simulator.scheduleTask(TICK_MILLIS * Simulator.MILLISECOND, this::handleTick);
  }
}
