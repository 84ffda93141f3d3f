package org.lossmeter.simulation.controller;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.PowerClock;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.process.Uptime;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.action.ProcessActions;
import org.lossmeter.simulation.kernel.Simulator;

/** Hosts every process. SIGKILL makes a node unreachable; the test scripts every other effect. */
final class FakeAgent implements AgentPort {
  final List<RestoreObservation> restoreObservations = new ArrayList<>();

  /** The time of each injection, by step name. */
  final Map<String, Long> appliedMillis = new TreeMap<>();

  /** The time of each step's first reversal, by step name. */
  final Map<String, Long> revertedMillis = new TreeMap<>();

  final Set<String> stoppedServers = new TreeSet<>();
  final Set<String> exitedProcesses = new TreeSet<>();
  final Set<String> movedProcesses = new TreeSet<>();
  boolean reachable = true;
  boolean faultBegan;

  /** The result of every request while the agent is not {@link #reachable}; null for no reply. */
  @Nullable IOException failure = new IOException("the connection was reset");

  boolean active = true;

  /** A failure of the whole machine, which every process reports. */
  UnplannedFault.@Nullable Kind machineFault;

  final SegmentList segments = new SegmentList();
  boolean segmentsWritable = true;

  /** The reply to {@link #probeMachine}. */
  boolean healthy = true;

  List<Endpoint> probedPeers = List.of();
  boolean segmentsReadable = true;

  /** Like {@link #segmentsWritable}, but evaluated at each request. */
  BooleanSupplier segmentFilter = () -> true;

  /** Gets each segment once it is stored, and returns whether the reply is dropped. */
  Predicate<HistorySegment> segmentListener = segment -> false;

  /** Gets the name of each step before its injection. */
  Consumer<String> stepListener = name -> {};

  long stepReplyDelayMillis;
  long revertReplyDelayMillis;
  CompletableFuture<Void> hookExit = CompletableFuture.completedFuture(null);

  /** Gets the name of each hook, and returns its exit. */
  Function<String, CompletableFuture<Void>> hookRunner = hook -> hookExit;

  /** Runs after each SIGKILL. */
  Runnable killListener = () -> {};

  /** Runs after each restart step. */
  Runnable restartListener = () -> {};

  /** Runs before each restore of a node. */
  Runnable restoreListener = () -> {};

  /** Gets each attached node that is checked for damage. */
  BiConsumer<String, ExpectedRows> replicaListener = (node, expected) -> {};

  /** Runs after each reversal. */
  Runnable revertListener = () -> {};

  /** Requests for this action never arrive. */
  @Nullable Action droppedAction;

  /** The simulator's time at which the machine's uptime was 0. */
  long bootMillis = -1_000_000;

  /** Delays the arrival of each request for the uptime or the events. */
  long eventDelayMillis;

  /** Delays the arrival of each request for the power clock, and of its reply. */
  long clockRequestDelayMillis;

  long clockReplyDelayMillis;
  long wallClockOffsetMillis;
  long cutRequestDelayMillis;
  boolean powerClockReadable = true;

  /** The simulator's time at which the latest power cut took effect. */
  long cutNanos;

  boolean eventsReadable = true;
  @Nullable AttemptProgress progress;
  private final List<Event> events = new ArrayList<>();
  private final AttemptPlan plan;
  private final Simulator simulator;
  private final FakeCluster cluster;
  final List<BoundStep> steps = new ArrayList<>();

  FakeAgent(AttemptPlan plan, Simulator simulator, FakeCluster cluster) {
    this.plan = plan;
    this.simulator = simulator;
    this.cluster = cluster;
  }

  @Override
  public CompletableFuture<AttemptStatus> getAttempt() {
    List<ProcessStatus> processes =
        plan.processes().stream()
            .filter(
                process ->
                    process.role() != Role.DATABASE || plan.settings().database().cluster() == null)
            .filter(process -> !movedProcesses.contains(process.name()))
            .map(this::createStatus)
            .toList();
    return handleRequest(() -> {})
        .thenApply(
            unused ->
                new AttemptStatus(
                    active,
                    progress,
                    processes,
                    null,
                    Set.of(),
                    0,
                    0,
                    faultBegan,
                    List.of(),
                    segments.getIndex().countIds()));
  }

  @Override
  public CompletableFuture<Void> recordFaultStart() {
    return handleRequest(() -> faultBegan = true);
  }

  @Override
  public CompletableFuture<Void> applyFault(BoundStep bound, Duration expiry) {
    if (bound.step().action() == droppedAction) {
      return new CompletableFuture<>();
    }
    CompletableFuture<Void> applied =
        awaitCut(bound).thenCompose(unused -> handleRequest(() -> recordStep(bound)));
    return stepReplyDelayMillis == 0
        ? applied
        : applied.thenCompose(
            unused -> simulator.awaitDelay(stepReplyDelayMillis * Simulator.MILLISECOND));
  }

  private CompletableFuture<Void> awaitCut(BoundStep bound) {
    if (!bound.removesPower()) {
      return Futures.createCompleted();
    }
    long nowNanos = simulator.getNowNanos();
    cutNanos =
        plan.processes().stream()
            .map(ProcessPlan::name)
            .filter(name -> !movedProcesses.contains(name))
            .filter(bound.cutNanosByTarget()::containsKey)
            .map(name -> bound.cutNanosByTarget().get(name) + bootMillis * Simulator.MILLISECOND)
            .reduce(nowNanos + cutRequestDelayMillis * Simulator.MILLISECOND, Math::max);
    return cutNanos == nowNanos
        ? Futures.createCompleted()
        : simulator.awaitDelay(cutNanos - nowNanos);
  }

  @Override
  public CompletableFuture<PowerClock> readPowerClock() {
    if (!powerClockReadable) {
      return new CompletableFuture<>();
    }
    long bootNanos = bootMillis * Simulator.MILLISECOND;
    return simulator
        .awaitDelay(clockRequestDelayMillis * Simulator.MILLISECOND)
        .thenApply(
            unused ->
                new PowerClock(
                    "boot at " + bootMillis,
                    simulator.getNowNanos() - bootNanos,
                    simulator.getNowNanos() + wallClockOffsetMillis * Simulator.MILLISECOND,
                    cutNanos - bootNanos))
        .thenCompose(
            clock ->
                simulator
                    .awaitDelay(clockReplyDelayMillis * Simulator.MILLISECOND)
                    .thenApply(unused -> clock));
  }

  private void recordStep(BoundStep bound) {
    stepListener.accept(bound.step().name());
    steps.add(bound);
    if (bound.step().action() == Action.RESTART) {
      restartListener.run();
    }
    appliedMillis.put(bound.step().name(), simulator.getNowMillis());
    if (bound.step().parameters() instanceof ProcessActions.SendSignal send
        && send.signal() == Signal.KILL) {
      bound.targets().forEach(cluster::removeNode);
      killListener.run();
    }
  }

  @Override
  public CompletableFuture<Void> revertFaults(String idPrefix, Duration expiry) {
    return handleRequest(
            () ->
                steps.stream()
                    .filter(bound -> bound.id().startsWith(idPrefix))
                    .forEach(
                        bound ->
                            revertedMillis.putIfAbsent(
                                bound.step().name(), simulator.getNowMillis())))
        .thenRun(revertListener)
        .thenCompose(
            unused ->
                revertReplyDelayMillis == 0
                    ? Futures.createCompleted()
                    : simulator.awaitDelay(revertReplyDelayMillis * Simulator.MILLISECOND));
  }

  @Override
  public CompletableFuture<List<BoundStep>> listSteps(String idPrefix) {
    return handleRequest(() -> {})
        .thenApply(
            unused -> steps.stream().filter(bound -> bound.id().startsWith(idPrefix)).toList());
  }

  @Override
  public CompletableFuture<List<StepEffect>> listFaultEffects(String stepId) {
    return handleRequest(() -> {})
        .thenApply(
            unused ->
                steps.stream()
                    .filter(bound -> bound.id().equals(stepId))
                    .flatMap(bound -> bound.targets().stream())
                    .map(target -> StepEffect.ofProcess(target, 1))
                    .toList());
  }

  @Override
  public CompletableFuture<Void> discardFrom(String deadProcess, Duration expiry) {
    return handleRequest(() -> {});
  }

  @Override
  public CompletableFuture<Void> runHook(
      String hook, Map<String, String> variables, Duration expiry) {
    return handleRequest(() -> {}).thenCompose(unused -> hookRunner.apply(hook));
  }

  @Override
  public CompletableFuture<String> takeCursor(String primary, String previousCursor) {
    return handleRequest(() -> {}).thenApply(unused -> Long.toString(simulator.getNowMillis()));
  }

  @Override
  public CompletableFuture<Integer> storeSegment(HistorySegment segment) {
    if (!segmentsWritable || !segmentFilter.getAsBoolean()) {
      return CompletableFuture.failedFuture(new IOException("No space left on device"));
    }
    return handleRequest(() -> segments.addSegment(segment))
        .thenCompose(
            unused ->
                segmentListener.test(segment)
                    ? new CompletableFuture<Void>()
                    : Futures.createCompleted())
        .thenApply(unused -> segments.getIndex().countClosedRounds());
  }

  @Override
  public CompletableFuture<List<SegmentId>> listSegments() {
    if (!segmentsReadable) {
      return CompletableFuture.failedFuture(new IOException("Input/output error"));
    }
    return handleRequest(() -> {}).thenApply(unused -> segments.getIndex().listIds());
  }

  @Override
  public CompletableFuture<HistorySegment> fetchSegment(SegmentId id) {
    return handleRequest(() -> {})
        .thenApply(unused -> new HistorySegment(id, segments.loadSegment(id)));
  }

  @Override
  public CompletableFuture<List<RestoreObservation>> listRestoreObservations() {
    return CompletableFuture.completedFuture(List.copyOf(restoreObservations));
  }

  @Override
  public CompletableFuture<Void> checkReplica(
      int round, String node, String primary, String cursor, ExpectedRows expected) {
    return handleRequest(() -> replicaListener.accept(node, expected));
  }

  @Override
  public CompletableFuture<Void> restoreNode(
      int round,
      String node,
      String primary,
      String cursor,
      ExpectedRows expected,
      Duration expiry) {
    return handleRequest(restoreListener)
        .thenCompose(unused -> cluster.getStatus(primary))
        .thenAccept(status -> cluster.setReplica(node, status.term(), primary));
  }

  @Override
  public CompletableFuture<Void> finishWorkers() {
    return handleRequest(() -> {});
  }

  @Override
  public CompletableFuture<Boolean> probeMachine(List<Endpoint> peers) {
    probedPeers = peers;
    return handleDelayedRequest().thenApply(unused -> healthy);
  }

  @Override
  public CompletableFuture<Uptime> readUptime() {
    return handleDelayedRequest().thenApply(unused -> new Uptime("boot", getUptimeMillis()));
  }

  @Override
  public CompletableFuture<List<Event>> readEvents(Uptime origin) {
    return handleDelayedRequest()
        .thenCompose(
            unused ->
                eventsReadable
                    ? CompletableFuture.completedFuture(
                        events.stream().map(event -> event.shiftMillis(-origin.millis())).toList())
                    : CompletableFuture.failedFuture(
                        new IOException("the event log is unreadable")));
  }

  void recordEvent(Event event) {
    events.add(event.withMillis(getUptimeMillis()));
  }

  private long getUptimeMillis() {
    return simulator.getNowMillis() - bootMillis;
  }

  private CompletableFuture<Void> handleDelayedRequest() {
    return simulator
        .awaitDelay(eventDelayMillis * Simulator.MILLISECOND)
        .thenCompose(unused -> handleRequest(() -> {}));
  }

  private ProcessStatus createStatus(ProcessPlan process) {
    boolean exited = exitedProcesses.contains(process.name());
    return new ProcessStatus(
        process.name(),
        process.role(),
        1,
        process.address(),
        "",
        1,
        !exited,
        !exited,
        machineFault != null
            ? Map.of(machineFault, 1L)
            : Map.of(UnplannedFault.Kind.EXITED, exited ? 1L : 0L),
        0,
        0,
        0,
        stoppedServers.contains(process.name()));
  }

  private CompletableFuture<Void> handleRequest(Runnable action) {
    if (reachable) {
      return Futures.createCompleted().thenRun(action);
    }
    return failure == null ? new CompletableFuture<>() : CompletableFuture.failedFuture(failure);
  }
}
