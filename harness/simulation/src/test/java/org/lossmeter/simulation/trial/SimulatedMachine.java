package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rpc.RpcException;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** One machine with its agent, and the ways in which they fail. */
final class SimulatedMachine implements Host {
  static final long LEASE_MILLIS = HarnessFailureRules.AGENT_LEASE.toMillis();
  private static final long MAX_UNRECORDED_PAUSE_MILLIS = 1_000;

  private final TrialEnvironment environment;
  private final Simulator simulator;
  private final Endpoint endpoint;
  private final SimulatedAgent agent;
  private SimulatedProcess agentProcess;
  private boolean powered = true;
  private boolean attemptActive = true;
  private boolean attemptKnown = true;
  private boolean diskFull;
  private Partition partition;

  SimulatedMachine(TrialEnvironment environment, Endpoint endpoint) {
    this.environment = environment;
    this.simulator = environment.getSimulator();
    this.endpoint = endpoint;
    agentProcess = new SimulatedProcess(simulator, 0);
    agent = new SimulatedAgent(environment, this);
  }

  @Override
  public SimulatedProcess getProcess() {
    return agentProcess;
  }

  @Override
  public boolean hasPower() {
    return powered;
  }

  /** An agent on a new disk rejects every call about the attempt. */
  @Override
  public <T> CompletableFuture<T> serveCall(
      SimulatedProcess receiver, Supplier<CompletableFuture<T>> operation) {
    return Host.super.serveCall(
        receiver,
        () ->
            attemptKnown
                ? operation.get()
                : CompletableFuture.failedFuture(new RpcException("the attempt is unknown")));
  }

  /** Carries a call of the controller that takes no simulated link. */
  @Override
  public <T> CompletableFuture<T> serveCall(Supplier<CompletableFuture<T>> operation) {
    return partition == null || hostsController()
        ? Host.super.serveCall(operation)
        : partition.awaitEnd().thenCompose(unused -> Host.super.serveCall(operation));
  }

  boolean isReachable() {
    return agentProcess.isRunnable() && !isPartitioned();
  }

  boolean isPartitioned() {
    return partition != null && !partition.awaitEnd().isDone();
  }

  void updatePartition() {
    if (partition != null) {
      partition.updatePaths();
    }
  }

  private boolean hostsController() {
    return environment.getMachine(ControllerLinks.CONTROLLER) == this;
  }

  private void cutOffMachine(MachineFailure failure) {
    partition = new Partition(environment, endpoint);
    simulator.scheduleTask(failure.durationMillis() * Simulator.MILLISECOND, partition::healPaths);
    if (!failure.isPause() && !hostsController()) {
      simulator.scheduleTask(
          LEASE_MILLIS * Simulator.MILLISECOND,
          () -> {
            attemptActive = false;
            stopProcesses(false);
          });
    }
  }

  SimulatedAgent getAgent() {
    return agent;
  }

  List<SupervisedProcess> listProcesses() {
    return environment.processes().values().stream()
        .filter(process -> process.getPlan().agent().equals(endpoint))
        .toList();
  }

  boolean isAttemptActive() {
    return attemptActive;
  }

  boolean canWriteFiles() {
    return agentProcess.isRunnable() && attemptKnown && attemptActive && !diskFull;
  }

  CompletableFuture<Void> writeFile() {
    return diskFull || !attemptActive
        ? CompletableFuture.failedFuture(
            new RpcException(diskFull ? "No space left on device" : "the attempt has been stopped"))
        : Futures.createCompleted();
  }

  void injectFailure(MachineFailure failure) {
    long durationNanos = failure.durationMillis() * Simulator.MILLISECOND;
    switch (failure.kind()) {
      case LOST -> killAgent(true);
      case REFUSING -> killAgent(false);
      case RESTARTED -> {
        killAgent(false);
        simulator.scheduleTask(durationNanos, this::restartAgent);
      }
      case REPLACED -> {
        killAgent(true);
        attemptKnown = false;
        simulator.scheduleTask(durationNanos, this::restartAgent);
      }
      case DISK_FULL -> fillDisk(durationNanos);
      case SILENT -> {
        pauseAgent(failure);
        listProcesses().forEach(process -> process.getProcess().pause(durationNanos));
      }
      case SLOW_AGENT -> pauseAgent(failure);
      case PARTITIONED -> cutOffMachine(failure);
      case STOPPED_PROCESS -> {
        SupervisedProcess target = environment.processes().get(failure.process());
        target.getProcess().pause(durationNanos);
        target.recordUnplannedFault(UnplannedFault.Kind.STOPPED, durationNanos);
      }
    }
  }

  private void pauseAgent(MachineFailure failure) {
    agentProcess.pause(failure.durationMillis() * Simulator.MILLISECOND);
    if (failure.isPause()) {
      agentProcess.runTask(() -> recordPause(failure.durationMillis()));
    } else {
      agentProcess.runTask(
          () -> {
            attemptActive = false;
            stopProcesses(false);
          });
    }
  }

  private void recordPause(long pauseMillis) {
    Map<String, String> details = Map.of(EventKinds.PAUSE_MILLIS, Long.toString(pauseMillis));
    listProcesses().stream()
        .map(SupervisedProcess::getPlan)
        .filter(plan -> plan.role().isUnderTest() && pauseMillis > MAX_UNRECORDED_PAUSE_MILLIS)
        .findFirst()
        .ifPresent(
            plan ->
                agent.appendEvent(
                    new Event("agent", EventKinds.AGENT_PAUSED, plan.name(), details)
                        .withMillis(simulator.getNowMillis())));
  }

  private void killAgent(boolean powerCut) {
    powered = !powerCut;
    agentProcess.kill();
    agent.clearProgress();
    stopProcesses(powerCut);
  }

  private void stopProcesses(boolean powerCut) {
    for (SupervisedProcess process : listProcesses()) {
      process.retireProcess();
      process.setPowered(!powerCut);
      if (process.getPlan().role() == Role.DATABASE) {
        getServer(process).killProcess(powerCut);
      }
    }
    agent.dropFaults();
  }

  /** As after any crash, the database nodes stay down. */
  private void restartAgent() {
    powered = true;
    agentProcess = new SimulatedProcess(simulator, 0);
    for (SupervisedProcess process : listProcesses()) {
      process.setPowered(true);
      if (attemptKnown && attemptActive) {
        process.resumeSupervision();
      }
    }
  }

  /** A database node's writes fail, and it exits after {@code exitDelayNanos}. */
  private void fillDisk(long exitDelayNanos) {
    diskFull = true;
    for (SupervisedProcess process : listProcesses()) {
      process.recordUnplannedFault(UnplannedFault.Kind.DISK_FULL, Long.MAX_VALUE);
      if (process.getPlan().role() == Role.DATABASE) {
        getServer(process).getDiskQueue().addFault(IoPath.FaultKind.STALL, 0);
        process
            .getProcess()
            .scheduleTask(
                exitDelayNanos,
                () -> {
                  getServer(process).killProcess(false);
                  process.recordUnplannedFault(UnplannedFault.Kind.EXITED, 0);
                });
      }
    }
  }

  private SimulatedServer getServer(SupervisedProcess process) {
    return environment.cluster().getNode(process.getPlan().name());
  }
}
