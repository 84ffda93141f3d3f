package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Event;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** Three {@link FakeNode}s in term 1 and their manager, in virtual time. */
final class FakeCluster implements FailoverStateMachine.Output {
  final FakeNode oldPrimary = new FakeNode("database-1");
  final FakeNode firstReplica = new FakeNode("database-2");
  final FakeNode secondReplica = new FakeNode("database-3");
  final List<FakeNode> nodes = List.of(oldPrimary, firstReplica, secondReplica);
  final List<Event> events = new ArrayList<>();

  /** Every command sent, except probes. */
  final List<NodeCommand> commands = new ArrayList<>();

  /** Runs just before a node executes a command. */
  Consumer<NodeCommand> commandHook = command -> {};

  FailoverStateMachine manager;
  long nowNanos;
  Duration commandLatency = Duration.ZERO;

  private final TrialSettings settings;
  private final Map<String, Long> sendNanos = new HashMap<>();
  private final Queue<NodeCommand> inFlight = new ArrayDeque<>();

  FakeCluster(String... overrides) {
    settings = SettingsLoader.load(null, List.of(overrides), 2);
    nodes.forEach(node -> node.term = 1);
    oldPrimary.primary = true;
    oldPrimary.replicaSet = List.of(firstReplica.name, secondReplica.name);
    firstReplica.upstream = oldPrimary.name;
    secondReplica.upstream = oldPrimary.name;
    restartManager();
    advanceSeconds(2);
  }

  void restartManager() {
    restartManager(nodes.size());
  }

  /** Starts a manager of only the first {@code nodeCount} nodes. */
  void restartManager(int nodeCount) {
    inFlight.clear();
    manager =
        new FailoverStateMachine(
            nodes.stream().limit(nodeCount).map(node -> node.name).toList(),
            settings,
            "records",
            this);
  }

  void advanceSeconds(int seconds) {
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
    while (nowNanos < endNanos) {
      nowNanos += manager.getTickInterval().toNanos();
      manager.handleTick(nowNanos);
      while (!inFlight.isEmpty()
          && nowNanos - sendNanos.get(inFlight.peek().node()) >= commandLatency.toNanos()) {
        deliverCommand(inFlight.remove());
      }
    }
  }

  FakeNode getNode(String name) {
    return nodes.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
  }

  private void deliverCommand(NodeCommand command) {
    FakeNode node = getNode(command.node());
    if (node.diskStalled && !(command instanceof NodeCommand.Probe)) {
      return;
    }
    FailoverStateMachine sender = manager;
    commandHook.accept(command);
    try {
      NodeStatus status = node.executeCommand(command);
      if (sender == manager) {
        manager.handleReply(command, status, nowNanos);
      }
    } catch (IOException e) {
      if (sender == manager) {
        manager.handleFailure(command);
      }
    }
  }

  @Override
  public void sendCommand(NodeCommand command) {
    assertThat(inFlight).noneMatch(other -> other.node().equals(command.node()));
    inFlight.add(command);
    sendNanos.put(command.node(), nowNanos);
    if (!(command instanceof NodeCommand.Probe)) {
      commands.add(command);
    }
  }

  @Override
  public void recordEvent(String kind, String node, Map<String, String> details) {
    events.add(new Event("failover-manager", kind, node, details));
  }
}
