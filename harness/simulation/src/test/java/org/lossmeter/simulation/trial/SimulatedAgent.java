package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.Phase;
import org.lossmeter.control.PowerClock;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.control.PromotionCondition;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.ProgressPort;
import org.lossmeter.ledger.MajorityLostException;
import org.lossmeter.process.Uptime;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.rpc.RpcException;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.database.GtidServer;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedServer;

/** The agent of one machine. */
final class SimulatedAgent implements AgentPort, ProgressPort {
  private final TrialEnvironment environment;
  private final SimulatedMachine machine;
  private final List<AppliedFault> faults = new ArrayList<>();
  private final List<RestoreObservation> restoreObservations = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private AttemptProgress progress;
  private boolean faultBegan;
  private long lastCutNanos;
  private Recording committed;
  final SegmentList segments = new SegmentList();

  SimulatedAgent(TrialEnvironment environment, SimulatedMachine machine) {
    this.environment = environment;
    this.machine = machine;
  }

  /** Returns null until a recording is committed here. */
  Recording getCommitted() {
    return committed;
  }

  void commitRecording(Recording recording) {
    committed = recording;
  }

  void appendEvent(Event event) {
    events.add(event);
  }

  void clearProgress() {
    progress = null;
  }

  /** An agent's link rules and disk faults end with its processes. */
  void dropFaults() {
    revertFaults("", Duration.ZERO);
    faults.clear();
  }

  @Override
  public CompletableFuture<AttemptStatus> getAttempt() {
    List<ProcessStatus> statuses =
        machine.listProcesses().stream().map(SupervisedProcess::getStatus).toList();
    return CompletableFuture.completedFuture(
        new AttemptStatus(
            machine.isAttemptActive(),
            progress,
            statuses,
            committed == null ? null : "digest",
            Set.of(),
            0,
            0,
            faultBegan,
            List.of(),
            segments.getIndex().countIds()));
  }

  @Override
  public CompletableFuture<Void> recordFaultStart() {
    return machine.writeFile().thenRun(() -> faultBegan = true);
  }

  @Override
  public CompletableFuture<Void> applyFault(BoundStep bound, Duration expiry) {
    AppliedFault fault = new AppliedFault(environment, bound);
    faults.add(fault);
    Duration duration = bound.findAgentTimeout(environment.plan().settings().failover().deadline());
    if (duration != null) {
      environment.getSimulator().scheduleTask(duration.toNanos(), fault::revertEffects);
    }
    if (bound.durationStart() != null) {
      revertAfterPromotion(bound, fault, duration);
    }
    return awaitCut(bound)
        .thenCompose(
            unused -> Futures.awaitAll(machine.listProcesses().stream().map(fault::applyTo)));
  }

  /** Completes at once, unless {@code bound} is a scheduled power cut. */
  private CompletableFuture<Void> awaitCut(BoundStep bound) {
    if (bound.cutNanosByTarget().isEmpty()) {
      return Futures.createCompleted();
    }
    long nowNanos = environment.getSimulator().getNowNanos();
    lastCutNanos = Math.max(nowNanos, Collections.max(bound.cutNanosByTarget().values()));
    return environment.getSimulator().awaitDelay(lastCutNanos - nowNanos);
  }

  private void revertAfterPromotion(BoundStep bound, AppliedFault fault, Duration timeout) {
    Duration interval = PromotionCondition.POLL_INTERVAL;
    if (environment.cluster().getNodes().stream()
        .filter(node -> node.getScheduler().getProcess().isAlive() && node.isPrimary())
        .anyMatch(node -> bound.durationStart().isMetBy(node.getStatus()))) {
      environment
          .getSimulator()
          .scheduleTask(bound.step().duration().toNanos(), fault::revertEffects);
    } else if (!timeout.isNegative()) {
      environment
          .getSimulator()
          .scheduleTask(
              interval.toNanos(),
              () -> revertAfterPromotion(bound, fault, timeout.minus(interval)));
    }
  }

  @Override
  public CompletableFuture<Void> revertFaults(String idPrefix, Duration expiry) {
    faults.stream()
        .filter(fault -> fault.getId().startsWith(idPrefix))
        .forEach(AppliedFault::revertEffects);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<List<BoundStep>> listSteps(String idPrefix) {
    return CompletableFuture.completedFuture(
        faults.stream()
            .map(AppliedFault::getBoundStep)
            .filter(bound -> bound.id().startsWith(idPrefix))
            .toList());
  }

  @Override
  public CompletableFuture<List<StepEffect>> listFaultEffects(String stepId) {
    return CompletableFuture.completedFuture(
        faults.stream()
            .filter(fault -> fault.getId().equals(stepId))
            .flatMap(fault -> fault.listEffects().stream())
            .toList());
  }

  /** A simulated replication link already discards the messages of a dead sender. */
  @Override
  public CompletableFuture<Void> discardFrom(String deadProcess, Duration expiry) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> runHook(
      String hook, Map<String, String> variables, Duration expiry) {
    return CompletableFuture.failedFuture(new IOException("hook " + hook + " is not configured"));
  }

  @Override
  public CompletableFuture<String> takeCursor(String primary, String previousCursor) {
    int cursor = environment.ledger().getIssueOrder().size();
    environment.truth().recordCursor(cursor, environment.cluster().getNode(primary));
    return CompletableFuture.completedFuture(Integer.toString(cursor));
  }

  @Override
  public CompletableFuture<Integer> storeSegment(HistorySegment segment) {
    int closedRoundCount = segments.addSegment(segment);
    return machine.writeFile().thenApply(unused -> closedRoundCount);
  }

  @Override
  public CompletableFuture<List<SegmentId>> listSegments() {
    return CompletableFuture.completedFuture(segments.getIndex().listIds());
  }

  @Override
  public CompletableFuture<HistorySegment> fetchSegment(SegmentId id) {
    return CompletableFuture.completedFuture(new HistorySegment(id, segments.loadSegment(id)));
  }

  @Override
  public CompletableFuture<List<RestoreObservation>> listRestoreObservations() {
    return CompletableFuture.completedFuture(List.copyOf(restoreObservations));
  }

  @Override
  public CompletableFuture<Void> checkReplica(
      int round, String node, String primary, String cursor, ExpectedRows expected) {
    return CompletableFuture.failedFuture(new IOException(node + " is not an attached node"));
  }

  @Override
  public CompletableFuture<Void> restoreNode(
      int round,
      String node,
      String primary,
      String cursor,
      ExpectedRows expected,
      Duration expiry) {
    SimulatedCluster cluster = environment.cluster();
    environment.truth().recordRestore();
    if (!cluster.getNode(primary).isPrimary() || cluster.getNode(node).isPrimary()) {
      return CompletableFuture.failedFuture(new IOException(primary + " is not the only primary"));
    }
    SupervisedProcess process = environment.processes().get(node);
    if (!process.getProcess().isAlive()
        && environment.plan().settings().failover().restartAsPrimary()) {
      cluster.getNode(node).clearRole();
    }
    return process.restartProcess().thenRun(() -> repairRows(round, cluster.getNode(node)));
  }

  private void repairRows(int round, SimulatedServer node) {
    int rowCount = node instanceof GtidServer server ? server.repairRows() : 0;
    if (rowCount > 0) {
      environment.failures().recordRepair(round, node.getName());
      for (RestoreObservation.Kind kind :
          List.of(RestoreObservation.Kind.MISSING_ROWS, RestoreObservation.Kind.ROWS_CORRECTED)) {
        restoreObservations.add(new RestoreObservation(round, node.getName(), kind, rowCount, ""));
      }
    }
  }

  @Override
  public CompletableFuture<Void> finishWorkers() {
    machine.listProcesses().stream()
        .filter(process -> process.getPlan().role() == Role.WORKER)
        .forEach(worker -> worker.killProcess(false));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<PowerClock> readPowerClock() {
    long nanos = environment.getSimulator().getNowNanos();
    return CompletableFuture.completedFuture(new PowerClock("boot", nanos, nanos, lastCutNanos));
  }

  @Override
  public CompletableFuture<Boolean> probeMachine(List<Endpoint> peers) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Uptime> readUptime() {
    return CompletableFuture.completedFuture(
        new Uptime("boot", environment.getSimulator().getNowMillis()));
  }

  @Override
  public CompletableFuture<List<Event>> readEvents(Uptime origin) {
    return CompletableFuture.completedFuture(
        events.stream().map(event -> event.shiftMillis(-origin.millis())).toList());
  }

  @Override
  public void publishProgress(AttemptProgress newProgress) {
    if (progress == null
        || (progress.phase() != Phase.DONE
            && progress.phase() != Phase.ABORTED
            && newProgress.phase().compareTo(progress.phase()) >= 0)) {
      progress = newProgress;
    }
  }

  @Override
  public void recordEvent(String kind, String node, Map<String, String> details) {
    events.add(new Event("controller", kind, node, details));
  }

  /** Throws in an event of its own, because the controller's future would swallow the error. */
  @Override
  public void reportFailure(Throwable failure) {
    boolean defect =
        failure instanceof Error
            || (failure instanceof RuntimeException
                && !(failure instanceof MajorityLostException || failure instanceof RpcException));
    if (!defect && !environment.failures().getMachineFailures().isEmpty()) {
      return;
    }
    environment
        .getSimulator()
        .scheduleTask(
            0,
            () -> {
              throw new AssertionError("the controller aborted the attempt: " + failure, failure);
            });
  }
}
