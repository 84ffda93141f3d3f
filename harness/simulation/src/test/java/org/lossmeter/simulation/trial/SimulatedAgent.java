package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.ProgressPort;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.storage.MemoryStorage;

/** The agent of one machine. */
final class SimulatedAgent implements AgentPort, ProgressPort {
  private final TrialEnvironment environment;
  private final List<SupervisedProcess> processes;
  private final List<AppliedFault> faults = new ArrayList<>();
  private final Map<String, MemoryStorage> snapshots = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private AttemptProgress progress;
  private boolean faultBegan;
  final List<RoundFindings> roundFindings = new ArrayList<>();

  SimulatedAgent(TrialEnvironment environment, Endpoint endpoint) {
    this.environment = environment;
    processes =
        environment.processes().values().stream()
            .filter(process -> process.getPlan().agent().equals(endpoint))
            .toList();
  }

  @Override
  public CompletableFuture<AttemptStatus> getAttempt() {
    List<ProcessStatus> statuses = processes.stream().map(SupervisedProcess::getStatus).toList();
    return CompletableFuture.completedFuture(
        new AttemptStatus(
            true,
            progress,
            statuses,
            null,
            Set.of(),
            0,
            0,
            faultBegan,
            List.of(),
            roundFindings.size()));
  }

  @Override
  public CompletableFuture<Void> recordFaultStart() {
    faultBegan = true;
    environment.truth().recordRoundStart();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> applyFault(BoundStep bound) {
    AppliedFault fault = new AppliedFault(environment, bound, snapshots);
    faults.add(fault);
    if (bound.step().duration() != null) {
      environment
          .getSimulator()
          .scheduleTask(bound.step().duration().toNanos(), fault::revertEffects);
    }
    return Futures.awaitAll(processes.stream().map(fault::applyTo));
  }

  @Override
  public CompletableFuture<Void> revertFaults(String idPrefix) {
    faults.stream()
        .filter(fault -> fault.getId().startsWith(idPrefix))
        .forEach(AppliedFault::revertEffects);
    return CompletableFuture.completedFuture(null);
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
  public CompletableFuture<Void> discardFrom(String deadProcess) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> runHook(String hook, Map<String, String> variables) {
    return CompletableFuture.failedFuture(new IOException("hook " + hook + " is not configured"));
  }

  @Override
  public CompletableFuture<String> takeCursor(String primary, String previousCursor) {
    return CompletableFuture.completedFuture(
        Integer.toString(environment.ledger().getIssueOrder().size()));
  }

  @Override
  public CompletableFuture<Void> recordRoundFindings(RoundFindings findings) {
    roundFindings.add(findings);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<List<RestoreObservation>> listRestoreObservations() {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public CompletableFuture<Void> restoreNode(
      int round, String node, String primary, String cursor) {
    SimulatedCluster cluster = environment.cluster();
    environment.truth().recordRestore(cluster.listPrimaries());
    if (!cluster.getNode(primary).isPrimary() || cluster.getNode(node).isPrimary()) {
      return CompletableFuture.failedFuture(new IOException(primary + " is not the only primary"));
    }
    SupervisedProcess process = environment.processes().get(node);
    if (!process.getProcess().isAlive()
        && environment.plan().settings().failover().restartAsPrimary()) {
      cluster.getNode(node).clearRole();
    }
    return process.restartProcess();
  }

  @Override
  public CompletableFuture<Void> finishWorkers() {
    processes.stream()
        .filter(process -> process.getPlan().role() == Role.WORKER)
        .forEach(worker -> worker.killProcess(false));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<List<Event>> readEvents() {
    return CompletableFuture.completedFuture(List.copyOf(events));
  }

  @Override
  public void publishProgress(AttemptProgress newProgress) {
    progress = newProgress;
  }

  @Override
  public void recordEvent(String kind, String node, Map<String, String> details) {
    events.add(new Event("controller", kind, node, details));
  }

  /** Throws in an event of its own, because the controller's future would swallow the error. */
  @Override
  public void reportFailure(Throwable failure) {
    environment
        .getSimulator()
        .scheduleTask(
            0,
            () -> {
              throw new AssertionError("the controller aborted the attempt: " + failure, failure);
            });
  }
}
