package org.lossmeter.simulation.database;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.common.EventKinds;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.failover.FailoverStateMachine;
import org.lossmeter.failover.NodeCommand;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedNetwork;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * Runs the production failover state machine over a network that loses, delays and duplicates its
 * commands. A command can take effect after its timeout, and after the manager has restarted.
 */
public final class SimulatedManager implements FailoverStateMachine.Output {
  public static final String NAME = "failover-manager";

  private final SimulatedCluster<?> cluster;
  private final SimulatedNetwork network;
  private final Set<Long> pendingCallIds = new HashSet<>();
  private FailoverStateMachine stateMachine;
  private SimulatedProcess process;
  private CompletableFuture<Void> nextPromotion;
  private long nextCallId;
  private BiConsumer<String, Map<String, String>> detectionListener = (node, details) -> {};

  SimulatedManager(SimulatedCluster<?> cluster) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
  }

  /** {@code listener} gets the node and details of each event {@code failure_detected}. */
  public void setDetectionListener(BiConsumer<String, Map<String, String>> listener) {
    detectionListener = listener;
  }

  /** Replaces the running process, if any, with one that has no state. */
  public SimulatedProcess startProcess() {
    if (process != null) {
      process.kill();
    }
    pendingCallIds.clear();
    nextPromotion = new CompletableFuture<>();
    process = new SimulatedProcess(cluster.getSimulator());
    stateMachine =
        new FailoverStateMachine(
            cluster.getNodeNames(), cluster.getOptions().settings(), "records", this);
    process.scheduleRepeatedly(
        stateMachine.getTickInterval()::toNanos,
        () -> stateMachine.handleTick(process.readClockNanos()));
    return process;
  }

  /** Completes once a new primary has confirmed its role. */
  public CompletableFuture<Void> requestSwitchover() {
    try {
      stateMachine.requestSwitchover();
      return nextPromotion;
    } catch (IllegalStateException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void sendCommand(NodeCommand command) {
    long callId = nextCallId++;
    pendingCallIds.add(callId);
    SimulatedServer node = cluster.getNode(command.node());
    NodeScheduler receiver = node.getScheduler();
    IoPath path = network.getPath(NAME, node.getName());
    boolean reset = path.isFailing();
    Runnable failure = () -> stateMachine.handleFailure(command);
    IoTask service = () -> serveCommand(callId, command, node);
    IoTask request =
        command instanceof NodeCommand.Probe ? service : () -> receiver.runAfterDiskStall(service);
    process.scheduleTask(
        reset ? Simulator.MILLISECOND : cluster.getOptions().commandTimeout().toNanos(),
        () -> finishCall(callId, failure));
    if (!reset && !network.drawError()) {
      path.startOperation(
          () -> node.receivePacket(receiver, request, () -> sendResult(callId, node, failure)));
    }
    if (network.drawError()) {
      receiver.scheduleTask(cluster.drawFaultNanos(), request);
    }
  }

  @Override
  public void recordEvent(String kind, String node, Map<String, String> details) {
    if (kind.equals(EventKinds.PROMOTION)) {
      nextPromotion.complete(null);
      nextPromotion = new CompletableFuture<>();
    } else if (kind.equals(EventKinds.FAILURE_DETECTED)) {
      detectionListener.accept(node, details);
    }
  }

  private void serveCommand(long callId, NodeCommand command, SimulatedServer node)
      throws IOException {
    try {
      NodeStatus status = executeCommand(command, node);
      sendResult(
          callId, node, () -> stateMachine.handleReply(command, status, process.readClockNanos()));
    } catch (RefusedCommandException e) {
      sendResult(callId, node, () -> stateMachine.handleFailure(command));
    }
  }

  private NodeStatus executeCommand(NodeCommand command, SimulatedServer database)
      throws IOException {
    if (command instanceof NodeCommand.Promote promote) {
      database.promote(promote.term(), promote.replicas(), promote.applyBacklog());
      return null;
    }
    if (command instanceof NodeCommand.Repoint repoint) {
      database.repoint(repoint.term(), repoint.primary());
      return null;
    }
    if (!(command instanceof NodeCommand.Fence fence)) {
      return database.getStatus();
    }
    InjectedBug bug = cluster.getOptions().bug();
    if (bug != InjectedBug.REPORT_WITHOUT_FENCE) {
      database.fence(fence.term());
    }
    NodeStatus status = database.getStatus();
    return switch (bug) {
      case REPORT_WITHOUT_FENCE -> forgeFencedStatus(status, fence.term(), status.received());
      case REPORT_APPLIED_AS_RECEIVED -> forgeFencedStatus(status, fence.term(), status.applied());
      default -> status;
    };
  }

  private static NodeStatus forgeFencedStatus(NodeStatus status, long term, Position received) {
    return new NodeStatus(
        status.node(),
        status.processIdentity(),
        false,
        term,
        null,
        List.of(),
        received,
        status.synced(),
        status.applied());
  }

  private void sendResult(long callId, SimulatedServer node, Runnable result) {
    IoPath path = network.getPath(node.getName(), NAME);
    if (!path.isFailing() && !network.drawError()) {
      path.startOperation(() -> process.runTask(() -> finishCall(callId, result)));
    }
  }

  private void finishCall(long callId, Runnable result) {
    if (pendingCallIds.remove(callId)) {
      result.run();
    }
  }
}
