package org.lossmeter.adapters.builtin.simulation;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.builtin.NodeReports;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.failover.FailoverStateMachine;
import org.lossmeter.failover.NodeCommand;

/**
 * Runs the production failover state machine over a network that loses, delays and duplicates its
 * commands. A command can take effect after its timeout, and after the manager has restarted.
 */
final class SimulatedManager implements FailoverStateMachine.Output {
  static final String NAME = "failover-manager";
  private static final long COMMAND_TIMEOUT_NANOS = 80 * EventQueue.MILLISECOND;

  private final Simulation simulation;
  private final EventQueue queue;
  private final SimulatedNetwork network;
  private final Set<Long> pendingCallIds = new HashSet<>();
  private final Map<String, NodeStatus> lastStatuses = new HashMap<>();
  private FailoverStateMachine stateMachine;
  private long nextCallId;
  private boolean termReported;

  SimulatedManager(Simulation simulation) {
    this.simulation = simulation;
    this.queue = simulation.getQueue();
    this.network = simulation.getNetwork();
  }

  void restartProcess() {
    pendingCallIds.clear();
    termReported = false;
    stateMachine =
        new FailoverStateMachine(Simulation.NODE_NAMES, simulation.getSettings(), "records", this);
  }

  /** Returns the last status of {@code node} that any manager process received, or null. */
  NodeStatus findLastStatus(String node) {
    return lastStatuses.get(node);
  }

  void runTicks() {
    stateMachine.handleTick(queue.getNanoTime());
    queue.scheduleEvent(stateMachine.getTickInterval().toNanos(), this::runTicks);
  }

  void requestSwitchover() {
    if (termReported) {
      stateMachine.requestSwitchover();
    }
  }

  @Override
  public void sendCommand(NodeCommand command) {
    long callId = nextCallId++;
    pendingCallIds.add(callId);
    scheduleResult(callId, COMMAND_TIMEOUT_NANOS, () -> stateMachine.handleFailure(command));
    SimulatedNode node = simulation.getNode(command.node());
    if (!network.drawLoss()) {
      node.getProcess()
          .scheduleTask(
              network.drawDelayNanos(NAME, node.getName()),
              () -> serveCommand(callId, command, node));
    }
    if (network.drawDuplication()) {
      node.getProcess()
          .scheduleTask(simulation.drawFaultNanos(), () -> serveCommand(callId, command, node));
    }
  }

  @Override
  public void recordEvent(String kind, String node, Map<String, String> details) {
    // The invariants use the nodes' data, never the manager's account of it.
  }

  private void serveCommand(long callId, NodeCommand command, SimulatedNode node)
      throws IOException {
    Runnable result;
    try {
      NodeStatus status = executeCommand(command, node.getDatabase());
      result =
          () -> {
            if (status != null) {
              termReported = true;
              lastStatuses.put(status.node(), status);
            }
            stateMachine.handleReply(command, status, queue.getNanoTime());
          };
    } catch (RefusedCommandException e) {
      result = () -> stateMachine.handleFailure(command);
    }
    if (!network.drawLoss()) {
      scheduleResult(callId, network.drawDelayNanos(node.getName(), NAME), result);
    }
  }

  private NodeStatus executeCommand(NodeCommand command, DatabaseNode database) throws IOException {
    if (command instanceof NodeCommand.Promote promote) {
      database.promote(promote.term(), promote.replicas(), promote.applyBacklog());
      return null;
    }
    if (command instanceof NodeCommand.Repoint repoint) {
      database.repoint(repoint.term(), repoint.primary());
      return null;
    }
    if (!(command instanceof NodeCommand.Fence fence)) {
      return NodeReports.convertToStatus(database.createReport());
    }
    InjectedBug bug = simulation.getBug();
    if (bug != InjectedBug.REPORT_WITHOUT_FENCE) {
      database.fence(fence.term());
    }
    NodeStatus status = NodeReports.convertToStatus(database.createReport());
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

  private void scheduleResult(long callId, long delayNanos, Runnable result) {
    queue.scheduleEvent(
        delayNanos,
        () -> {
          if (pendingCallIds.remove(callId)) {
            result.run();
          }
        });
  }
}
